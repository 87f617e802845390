# The scripts of the known bugs, and the large models, on format 8

2027-01-09. Status: a record.

Each fix had been tried by itself, but nobody had played all the bugs' scripts on one commit. We did that on the code of 0ac7bdb5, at a load of 40 to 380 on 32 cores, and searched the large models too.

    make test-models

`make test-models` passed, in 59 minutes. Of the 124 bugs with a script, other than those of security, 115 held. The 19 scripts of security held on a slightly later build.

| script | result | why |
|---|---|---|
| [KB-1](bugs/KB-1.md) | It shows. | It wants a recovery with no call, and its entry says what replaces it. |
| [STR-2](bugs/STR-2.md) | It cannot set its scene. | A fallback now shares the damaged pack. |
| [DR-5](bugs/DR-5.md) | It could not set its scene, and held in a second run. | It depends on where the packs lie. |
| [KD-18](bugs/KD-18.md), which is also KE-22, and [KD-53](bugs/KD-53.md) | They show. | They are open. |
| [LEA-5](bugs/LEA-5.md) | It shows. | It demands that a documented call be refused. |
| [TEN-17](bugs/TEN-17.md) | It showed in both runs, with 12.4 and 13.8 s counted where it wants 15. | Its wakes and bytes were all counted. Its guests stop by their own count of processor time, which is [too high on a busy machine](bugs/NEW-522.md). That is likely the cause. |
| [CON-15](bugs/CON-15.md) | It timed out in both runs. | It hands over 80,000 lines one at a time. That the load is the cause was not proved. |

TEN-17 and CON-15 both held in one later run, on a quiet machine and the code of 012bf562.

The unit tests that format 8 added were each repeated 12 times, most under the race detector. One failed, which is [CHC-2](bugs/CHC-2.md). The router's did not finish in 12 minutes, and the network's were not run.
