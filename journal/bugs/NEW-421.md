# NEW-421. On a swamped machine, requests are delivered or refused late, and some hang

## How it showed

The independent checker found it in [the run of `check.sh` with seed 100606](../promises-check.md), at loads of 250 to 770 on 32 cores.
It breaks promises 52 and 53. No answer was wrong.

- In `crash-in-move`, six requests hung, all before the first fault. The guests had begun at least three of them within 8 s of their
  sending, and no answer came within 55 s. In a fourth, the guest's own audit took 49 s.
- In `kill`, `rolling`, `ladder` and `crash-in-move`, twelve requests with a wait of 10 s were begun by their guests 11.4 to 21.6 s after
  they were sent. By their `Server-Timing`, none was held for more than 10.4 s.
- In `gentle`, two refusals reached their clients 1.5 and 3 s after their waits, at loads of over 600.

`ladder` and `crash-in-move` had [failed in the same way in `make test`](../steady-tests.md#the-suite-starved-its-own-guests).

## Cause

It is not proved. Most likely the guests got next to no processor time: all of a node's guests weigh as much as one thread, and each
cluster's servers as much as 100. Nobody has measured that. Only those two scenarios have hung, while others passed at the same load.
So a stall in moving guests between rungs has not been ruled out.

## Fix

It is open, and no fix has been tried. First record each guest's wait for a processor in such a run.

## Test

It has no marked test yet, since we had no time to make one that shows it without swamping the machine. This showed it under that load:

    torpor verify crash-in-move --seed 100606

## Cost

None so far.
