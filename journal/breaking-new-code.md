# Trying to break what was new after 2e0e3233

2027-01-08. Status: a record.

A model that wrote none of the new code ran it on real processes, through the command line, HTTP and E2B's SDK, on a machine at a load of 200 to 650.
No run lost confirmed data. It found three wrong answers in the sandbox, and a guard of founding that had gone. All four are fixed.
The runs were short, and their scripts were not kept. The tests of the fixes are the nearest command.

    go test ./internal/sandbox/gvisor ./cmd/torpor -run 'TestACopyDrawsOther|TestSettingsDo|TestNoClusterIsFoundedWhileAnything'

## What was found

| what | entry |
|---|---|
| Node's reports of coverage counted the sandbox's own file. A script's option `--permission-mode` turned that file off. | [NEW-800](bugs/NEW-800.md) |
| An asynchronous write ignored `RWF_DSYNC` and `RWF_APPEND`. | [NEW-801](bugs/NEW-801.md) |
| `torpor cluster init` overlooked servers that announced their data. [A changed test](changed-tests.md) had hidden that. | [NEW-802](bugs/NEW-802.md) |

## The faults that were known

We ran the reproductions that had shown them at 2e0e3233.

| reproductions | result |
|---|---|
| 25 of buckets, images, files, `--wait`, the sandbox's settings and E2B's protocol | 23 pass. Core files, and `vmstat`, `lslocks` and one `sysctl`, are still missing, as was planned. One passed only once we had mended its `pgrep` pattern, whose warning is now shown. |
| Unread bodies and answers, through a move, a drain, a kill and a crowd | Every byte arrived, and no call was repeated. |
| Reads during uploads | All 17,000 were whole. |
| Repeated keys, taken names, a deleted actor's token, `cp` of links, unknown fields, and work with no hold | All are right. |
| A guest that takes 0 to 12 s to die | Three of four go on. The one of 12 s is saved while it dies, as before. It now shows `crash_loop` after three rollbacks, and needs a reboot. |
| Upgrades of three nodes from 2e0e3233 and from ecc1796 | All 460 checks pass for each. One earlier try of each was cut short by us, with no other check failed. |

## What held

| what we tried | result |
|---|---|
| 26 ways to sync, with `msync`, `splice`, `O_TMPFILE` and SQLite among them | 23 made the answer durable, and two were refused. The last is NEW-801. |
| A kill of the node straight after `cp`, `exec --durable`, and a `sync` before a failure or on a terminal | The file was kept, with no rollback. After a plain write it was lost, with a rollback and a warning. |
| The same through E2B's SDK, also for a background command and for `connect` | What was synced was kept. The next call always reported a rollback, even then. We did not find out whether any work had been lost. |
| Six pauses between two edits, under a watcher with a throttle of 50 ms | No edit was missed. |
| Node 18 and 20 with `-e`, `-i`, stdin, ESM, hooks, shebangs, workers, `fork`, `--test`, `--watch`, `--inspect`, `--env-file`, snapshots, npm and npx | All behaved, but for NEW-800. `require.cache` and `/proc/self/environ` show the file. |
| Three nodes on a mock bucket, and three on an upgraded folder of 2e0e3233. Four clients sent `Torpor-Revision`, through restarts by `argv`, kills, a plain restart and a rebuild. | About 1,200 answers: no false `put_back`, no lost commit of SQLite, no loss without a rollback, and no repeated random bytes. |
| That folder, put back from a copy | Each router refused the client that had seen more. An older client went on. |
| That folder, with its registry and its store deleted | `torpor up` refused, and founded nothing. |
| A token of a deleted actor, before and after a rebuild | 401 on each router, while a live actor's token still worked. |
| An install without the build that an actor sleeps on | It woke from the store's copy. A build of 2e0e3233 is not there unless a new node has had it, and the refusal says so. |

## What is left

- **The secrets of `actor:ID`, and a snapshot called ID, pass to that id's next owner,** as [tokens.md](../docs/tokens.md) says. To delete them with the actor would destroy a snapshot just when it is needed,
  and break each fork whose headers name that owner. The sound fix gives them the life of the tokens, which changes how secrets are stored. [NEW-970](bugs/NEW-970.md) has since built it.
- An upgraded `torpor up` folder gets a join file with its servers, and with no cluster's id.
- By reading: a cluster that is put back has its old counts of rollbacks, so its guests are not seeded again.
- The last runs were of commit 235e219d, so they did not have the registry's smaller segments.
- Not tried: corepack, which `base` lacks, a real bucket, and the Go client itself under these faults.
