# `packed --varied`, in turn with format 8

2027-01-10. Status: a record, of commits b213b34e and 2b737610.

`--varied` is the nearest that a short benchmark comes to a coding agent's work, and had not run since [the new scheduler](grants.md).
**Its p99 has fallen from 1,251 to 2,553 ms to about 670.** That still misses the brief's 500, and the floor is about 240.

    sudo journal/true-benchmarks/run.sh 'packed --short --varied --program BUILD/bin/torpor'

The two builds ran in turn on a quiet machine of 32 cores, and 2b737610 drove both. Each run had about 320 requests. No answer was wrong, and the steal was 0.1% at most. Times are in ms.

| run | p50 / p99 / worst | the floor's p99 | p50 / worst from `memory` | from `disk` | a request's warm time; its faults | CPU |
|---|---|---|---|---|---|---|
| old 1 | 297 / 2,553 / 3,810 | 421 | 518 / 725 | 285 / 3,810 | 165; 142 | 1,160 |
| new 1 | 251 / 661 / 694 | 239 | 154 / 537 | 266 / 694 | 102; 160 | 1,131 |
| old 2 | 330 / 1,251 / 1,801 | 360 | too few | 308 / 1,422 | 156; 174 | 1,179 |
| new 2 | 269 / 671 / 763 | 256 | 149 / 554 | 275 / 725 | 107; 146 | 1,150 |
| old 3 | 304 / 1,450 / 2,045 | 293 | 149 / 670 | 296 / 2,045 | 136; 161 | 1,106 |
| new 3 | 254 / 668 / 732 | 236 | 172 / 678 | 262 / 732 | 101; 153 | 1,074 |

The median's gain is the tools' own warm time, and the faults cost what they did. Even an actor that was running had requests of 450 to 570 ms.
