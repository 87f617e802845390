# Reboots, old sandbox builds, and an actor's own limits

2027-01-05. Status: in use.

An actor's files could be reached only by resuming its memory, so memory that could not be restored locked the owner out.
A reboot kills the sandbox, commits a checkpoint that holds only the files, and raises the count of rollbacks, all without reading the old memory.
It does not queue, so it works when nothing else does. The entry also covers old sandbox builds, and changing a running actor's limits.

    go test ./test -run 'Reboot|OldBuild|BaseIsWarm|ActorsOwn|DiskGrows|LimitsAre|OnlyAnAdmin'
    go test ./test -run RebootsWhileNodesDie -reboot-kills 30

## The problem

An actor's files could be reached only by resuming its memory. We knew of four ways to lose the files for good: a restore that hangs (a
loopback connection in a second network namespace did that), a guest that exits at each wake, a damaged page, and a sandbox build that is
gone. And since only the build that saved some memory can restore it, no actor ever got a fix to the sandbox.

The options below were judged by reasoning, except where there are figures. The figures are from a busy shared machine.

## What a reboot writes

| option | for | against |
|---|---|---|
| A flag in the record: "boot this head, and ignore its memory" | One transaction, and no write to the store | Two different states would share one root, which is the name of a checkpoint. A frozen sandbox on another node is matched to the head by its root, so it would have come back with the old memory. Forks, snapshots and the collector would each need to know of the flag. The memory stays stored. |
| Pause, and then a second checkpoint without memory | The first half exists already | It uploads all the dirty memory, only to drop it. It does not work for a guest whose save fails or hangs, which is one of the reasons to reboot. |
| **Kill, and commit one checkpoint with only the files** | The result is just like a template that is not warm, so nothing else had to learn of it | It needs the store to take a write. |

To freeze the guest, and kill it only after the commit, would let a failed reboot be taken back. But a freeze waits for a task that waits
for a page, and a sentry that has hung does not freeze at all. So the guest is killed first, and the reboot then goes on even if its client
leaves.

Killing first is safe only if the sentry (gVisor's kernel) keeps no file data of its own. `TestARebootKeepsWhatOpenFilesHeld` leaves files
open after an append, a write beside a reader, a store through a shared mapping, `fchmod` and `utime`, with no sync. All of those changes
were on the volume. SQLite in WAL mode, rebooted while it committed a few hundred times a second, passed `integrity_check` afterwards. We
thought that FIFOs and sockets were an exception, but their names are on the volume too.

Dropping the memory from the index has a trap. The manifest counts each pack's live bytes, and only the index's leaves say which pack a page
is in. So a damaged leaf of the *memory* would have failed the save. If one is damaged, the save counts the leaves that stay instead.

## Why it does not queue

A pause waits behind earlier requests, at the router and at the node. A reboot is wanted just when those are stuck. It also cancels a
restore in progress, and keeps that incarnation's lease. If it gave the lease up and tried again, it would have to race every waiting
request for the next lease.

The record keeps a hash of the last reboot's request id. Without that, a router that lost an answer would reboot the actor twice,
and the second reboot would take the memory of requests that were answered in between.

## A command that no longer starts

A reboot alone would still lock out an actor that has broken its own files. We considered letting a reboot name any command. That fails for
an actor that has deleted `/usr`, and it lets a token that could only call a server run what it likes. Instead, a *rescue* reboot copies the
node's guest agent, which is statically linked, into the actor's files.

## Telling a hung restore from a slow one

A timeout cannot tell them apart. Under load, or with a slow store, a sound restore may take as long as any limit that deserves the word
"fast". So the node looks at the sentry's threads ten times a second. It takes a restore to have hung once all threads were asleep at 30
looks, with no read of the store outstanding. With the build that hung on a second network namespace, the first request was refused after
6.3 s (two tries), and the next after 0.04 s. Each had waited 30 s before. The reboot then took 0.33 s.

Our first version began to look before the volume was mounted, while the sentry rightly sleeps. A slow mount would have been called a hang.
We found that by reading.

## Old builds

To retire a build reboots nothing by itself, since memory is given up only when someone asks. A warm template's memory is only that of a
boot, so its new actors boot its files on the newest build. A snapshot's memory is somebody's work, so it is kept.

The ready-made template `base` is made again on the new build, under the same name. To change its root in place would have had two nodes
write packs of the same names, and would have kept the old guest agent. So the old template is renamed, and its actors find it by the part
of their uids that they share with it.

## Limits

- A change of limits is a step of the lease, and reaches a running guest at once. Only the node that holds an actor may change its record,
  or that node's next step would fail. So a `PATCH` goes to that node, and does not wait in the actor's mailbox.
- At first an empty list of allowed hosts meant "no hosts", and a nil list meant "the template's list". Records travel between nodes as
  gobs, which do not keep that difference, so "reach nothing" would have become "reach what the template does". The record has a flag for
  it, and a test moves such an actor.
- A token that is not an admin's may only pick entries from the list that the actor has. `example.com` looks narrower than `*`, but a host
  that is named outright may have a private address, and `*` never allows those.
- The kernel does not resize a mounted ext4 that has `sparse_super2`, so a disk grows at a wake, with `resize2fs`, on a draft in RAM that
  `e2fsck` checks before it is applied. On a plain file, `resize2fs` took 0.07 s from 4 to 8 GiB and 1.0 s from 16 GiB to 1 TiB, and the
  stored size rose by 12 KiB and 3.2 MiB. The wake that took `base` from 16 to 64 GiB took 1.7 s, including one command.

## Not done

`torpor verify` makes no reboots. Its guest and its checker both assume that memory and files hold the same hash chain.
`TestRebootsWhileNodesDie` has a checker of its own. It passed with 60 kills among 518 reboots, of which 124 had to be sent again.
