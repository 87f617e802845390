# A second reader tries tidying, crowded fills and far sweeps

2027-01-10. Status: a record.

We tried to break [tidying](store-bytes.md), the new rules for fills and far sweeps, and SeaweedFS's patch 0060. No byte was lost or wrong, and we changed no code.
One new test cannot notice that tidying is missing, and one odd header keeps a store server busy for seconds.
The scripts needed a special build, and were not kept. The nearest command is:

    make test TESTS='-run Tid ./test/cold ./internal/service/cooling'

## Tidying

That build tidied after 1 s of sleep, and could be held at each step of a move. Each actor had 6 MiB of random memory and a file of that size.
After eight saves it stored 33 to 36 MB, and tidying left 24. Every check compared digests of all its data. Each case ran once.

| what we tried | when |
|---|---|
| a wake, a save, a fork, a snapshot and a rewind to it, a rewind to a fallback, an export and import, a hint, a reboot, a deletion, a killed mover | held at `move-begun`, `move-written` and `move-committed` on one node, and at `move-written` on three |
| three backups to one folder, each restored, the last by the previous release | before, during and after |
| a rebuild of an emptied registry, on three nodes | at `move-written` and `move-committed` |
| tidying an actor, and its fork, that have packs pinned; then a fork of the fork, rewinds and deletions | after |
| a paused E2B sandbox, which kept its files, its process and its description | after |
| a tenant's `stored_bytes`, which stayed the sum of its actors' | before, after, and in the bucket |
| a move to the bucket, and then a rewind to a fallback | after |
| the previous release on the same folder, which woke, rewound, cooled and collected the actors | after, and after a kill at `move-written` |
| a node of the previous release beside two new ones: its sleeper was left alone, and it woke a tidied one | before and after |
| an old and a new node frozen past their leases, whose sleepers were tidied meanwhile and then woke there | during |

On one node, the deletions at the end left no pack of any actor. On three we ran only `torpor store check`.

By our reading no other test meets a tidying. With a `--cold-after` of 30 s or less, as in the check of promises, an actor is cold first.
With the default, an actor must have slept for an hour. **So the check of promises does not cover tidying.**

`TestOnlyASleeperThatItsNodeHasForgottenIsTidied` waits for longer than `--cold-after`, so that a slow machine cannot fail it.
The price is that a cold compaction would also satisfy it. It guards the warm sleepers, and only the unit tests show that any is tidied.

## Fills and links

- The scenario `crash-in-move` counts fills, so fewer of them could have failed it. We logged each decision in one run of it, and one of `ladder`.
  They had 64 and 70 fills, and no guest qualified for a `costly` one by the old rule or the new. Both passed.
- On simulated links of 2.5 to 70 MB/s, a guest faulted beside a fill or a sweep of 48 MiB. A fault still never waits in the queue.
  Beside a sweep its times were as before. Beside a fill they rose by up to 7%, since the link now counts as having room for a region.
  We took a region for 128 KiB, and a plain fault for 16. We did not try a real slow link.

## Patch 0060

- 23 odd `Range` headers, on a tiny pack and a large one, got the same answers with the advice as without it.
- The server gives the advice before it refuses ranges that overlap. A header with 100,000 ranges of a whole pack of 4 MiB took 3.2 s, and 19 ms without the advice.
  It holds the volume's read lock meanwhile. No node sends such a header, so we left it.
- 42,000 reads of up to five ranges, beside 3,591 calls for a vacuum, were all right.
