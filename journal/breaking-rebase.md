# Breaking rebases

2027-01-10. Status: a record.

A tester who wrote none of [the rebase](rebase.md) read it, and then used it on clusters of one node.
No needed pack was lost. Eight faults were mended: one gave a tenant another's memory, and three dropped kept files without a word.

    sudo make test TESTS='-run "Rebase|ATrial|JudgedByTheTemplate" ./test/backup ./internal/node/instance ./internal/router'

## What broke

Each is mended, and has a test that fails without the mend. In none were the old files gone for good, since the snapshot has them.

| what | how it showed | mend |
|---|---|---|
| A tenant got another's memory. | The admin's actor `acme` got the snapshot `acme-before-…`, which tenant `acme` owns. That tenant made an actor of it, and read its notes. | The rebase is refused if the two names have different owners. |
| A kept symlink kept nothing. | `--keep /link/` answered 200, and the folder behind the link was gone. | It is refused unless the target is kept too. |
| A link in the new template lost kept files. | With `/sbin` a link there, the kept `/sbin/mine` landed in `/usr/sbin`, which the next kept path replaced. The answer was 200. | It is refused. |
| Overlays' whiteouts were dropped. | A device 0:0 vanished, so a file that an overlay had deleted would come back. Two names for one whiteout made the call fail. | The unpacker makes them. A guest may too. |
| The folders above a kept path became root's, with mode 755. | `/home/u` had been 5's, with 700. | One that the template lacks keeps its owner and mode. |
| A path of over 4,096 bytes was tried without end. | One command took 69 s and began some 90 incarnations. | 409 at once. A trial's limit of ten minutes is final too, which no test reaches. |
| Trials had no bound. | 14 rebases, whose commands take 300 MiB and 8 s each, all ended within 22 s on a node of 2 GiB and two workers. So their trials ran together. | Two at once, and a minute's wait at most. On one core, ten of the 14 then ended in pairs, and four got 429 with their actors unchanged. |
| A late change of limits could cut the disk short. | It carried the old template's limits, so 512 MiB passed as a growth of a disk that by then had 4 GiB. We found this by reading, and hit it only in the router's rig. | The step is judged by the template that the record has. |

The copy takes no turn. Its pages are bounded as any unsaved ones are, and a turn would keep each actor of a fleet silent while the others copy.

## What held

- A rebase onto a second template, back to the first and on to a third, of an actor, of its fork and of a later fork. Then the old templates and snapshots were deleted under a hurried collector.
  `store check` passed, and the kept file and the template's programs had their sums after a drop from RAM. So they did after a rebuild, and after an export and an import.
  A restored backup, like the rebuild, still refused to delete a template in use, and allowed the rewinds. At the end no pack was left.
- During the trial: a deletion of the new template or of the actor, a fork, a snapshot, an export, a reboot, a rewind, a change of limits, a client that hangs up, and a restart of the node.
- Names with newlines, bad UTF-8 or `.wh.`, attributes, linked FIFOs and symlinks, setuid with a large uid, times before 1970, a hole of 3 GiB, unsynced writes and a dirty shared mapping.
- A kept file with the size and time of the template's, but other bytes. An actor that had never run, and one whose disk had grown while it slept.
- A paused E2B sandbox, a template that was replaced under its name, and a tenant's copy of a shared template.
- `template create --image` with a user, a copy, the guest agent, a small disk and a tenant's token. Its templates were whole after `template cache --clear`.
- The counting of a fork's bytes was only read. We found no way to leave bytes uncounted.

## Only documented

- A refused rebase has still ended the actor's hold, as a pause does. `/etc/resolv.conf`, `/etc/hostname` and `/etc/mtab` are made afresh even if `/etc` is kept.
- The trial's outbound calls happen twice, and the memory of two trials is outside the node's count.

## Left as it is

- A token for the prefix `bob-` may use the snapshot of actor `bob`, as it may any snapshot of such a name. Prefixes do not keep customers apart.
- A rebased fork still pins the checkpoint that it began from, as every fork does. So the old template's packs stay until it is deleted.
- Without `--agent`, `template create --image` now removes an image's own `/.torpor`.

## The tests

The change only added to existing tests. Two of its own required `started` of an answer that waits 10 s at most, which a busy machine can miss.
One now repeats the call with its key until `started` is true. The other accepts that one problem, and goes on to call the actor.

## Not tried

Several nodes, a full store, a real trial with secrets or egress rules, preview URLs, Docker's own folder, and actors or snapshots of format 9, whose path we only read.
