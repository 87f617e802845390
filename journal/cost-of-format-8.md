# What the fixes of format 8 cost a small request

2027-01-09. Status: a record.

Several fixes add work to each request: the listener follows each message's framing ([NEW-230](bugs/NEW-230.md)), and each system call of a guest has one more step ([NEW-260](bugs/NEW-260.md)).
We measured them only together, and have not found out which takes what.

    sudo bin/torpor bench requests --parts idle,one,wake --actors 64 --step 3s

The two commits took turns on an idle machine with 32 cores, three times each. Times are in milliseconds.

| | b493da89 | 152932dc |
|---|---|---|
| a request to a running actor, p50 | 4.4, 4.5, 4.6 | 4.9, 5.0, 5.0 |
| the same, p99 | 6.4, 6.5, 6.3 | 7.5, 7.8, 7.6 |
| a wake from memory, p50 | 8.3, 8.4, 8.4 | 9.0, 9.2, 8.7 |
| processors that the idle cluster kept busy | 0.33, 0.32, 0.34 | 0.33, 0.31, 0.28 |

So a small request takes about 11% longer. The fixes stay.
