# An attempt to break the log and held sleepers

2027-01-08. Status: a short check, by a model that wrote none of that code.

It read where the log, held sleepers, concurrent requests, holdings, patches and usage meet, and made one run of [these probes](breaking-new-code/break_test.go.txt) on real processes at b33a9cfb.
It found no lost data and no panic. [NEW-990](bugs/NEW-990.md) was known before.

    cp journal/breaking-new-code/break_test.go.txt test/break_test.go && sudo go test ./test -run TestZ

## What held

| what was done | what came of it |
|---|---|
| 2,085 random calls in 45 s, two at a time to each of 8 actors, on one node of 2 workers: requests, the three pauses, prefetch, resume, reboot, fork, `GET`, and `PATCH` of memory and labels | All succeeded, and the node logged no warning. The 4 actors that were not rebooted had just the acknowledged requests, and no rollback. The forks were not woken. |
| A reboot 0 to 40 ms after a prefetch | No panic. |
| A lone node was killed with one saved sleeper, and one that had been thawed and had answered. It was started again in place, from a copy of its folder, and without its registry. | The saved one counted no rollback, but for the rebuild's, and its answer was replayed. The other counted one, went on in a higher epoch and seq, and its id got 410. |
| The same, with every process of a cluster of three killed. The second time, one store server came back empty. | The same. |

## What reading found, and nobody has reproduced or fixed

- A prefetch of a sleeper whose holder was dead got 202 and did nothing. It now reaps the actor first (`TestAHintTakesASleeperFromItsDeadNode`).
- `GET` shows a saved sleeper as `running` while its node is silent and still has its lease.

## What was not tried

The probes of a store restored from a tar, and of one without its keeper's folder, named the wrong folder. So they were only plain restarts.
The lone node's probe also failed in its own cleanup, which removed the copied folder before it stopped the cluster.

Nothing was run on a sleeper's DELETE, secrets, timers or `store check`, on tenants, on concurrent requests, or with a store server that stays away.
