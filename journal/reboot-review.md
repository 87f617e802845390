# A second reading of reboots, the full store and the OOM killer

2027-01-05. Status: a record of a review. What it found is fixed, except as listed under "Left as it is".

Someone who wrote none of it read the code for [reboots](reboot.md), [a full store](full-store.md) and [the OOM killer](out-of-memory.md), and then attacked it from outside. Nothing lost a file or a confirmed request, and nothing locked an owner out.
For two kinds of restore that cannot work, requests were held until their deadlines, and a reboot did not say what held it up. Those are fixed.
Of the tests that were changed with that code, one had become slightly less strict, and that is fixed too.

    go test ./internal/router -run 'Damage|PackThatIsMissing|NamesTheCause'
    go test ./internal/lab/checker -run WindowWithoutSaves
    go test ./test -run 'ALimitBelowPid1|KeepsFIFOs'

## What was wrong

Each test below failed before its fix, except for the last one, where only the document was wrong.

| finding | fix | test |
|---|---|---|
| If every copy of the kernel's state was damaged, or of a page that was touched before the delivery, the request was held to its deadline. The actor was woken again and again meanwhile | The node turns the request back as `damaged`, and the router refuses it the second time. With a real flipped bit that took 55 ms | `TestARestoreThatMeetsDamageIsRefusedEarly`, `TestDamageIsRefusedEarlyAndOnlyUntilItIsMended` |
| After a `PATCH` of `memory` to less than pid 1 holds, each restore ran out of memory. The request was held for all of its four minutes | That restore counts as one that the sandbox refuses. A restore that fails because the machine has run out of memory does not count so | `TestALimitBelowPid1IsRefusedEarlyAndCanBeTakenBack` |
| On a full store, or with two of four servers down, a reboot ended with "it did not answer" | The reboot reports the store's refusal, and so does a repeat of it | `TestARebootThatCannotBeSavedNamesTheCause` |
| `docs/reboot.md` said that a reboot loses FIFOs and sockets | They stay and work, so the document says that | `TestARebootKeepsFIFOsAndSockets` |

Other failed restores are written in the actor's record, but damage is not. A failure in the record delays the next wake by up to 30 s, and
an actor whose data has been put back should wake at once. A pack that is missing is still waited for, since its disk may only be unmounted.

## What held

These ran by hand, with real sandboxes, on a busy shared machine. They are not kept as tests.

| attack | outcome |
|---|---|
| A reboot of an actor whose save was overdue, on a really full disk, on one node and on four | One with 40 MiB of unsaved memory was rebooted in 0.7 s, since its files fitted. One with 100 MiB of unsaved files got 504, and its reboot ended 7 to 9 s after other actors were deleted, with the right hash. A pause, a fork and a `PATCH` in between did no harm |
| A reboot of an actor whose save was overdue, with two of four store servers down | A `DELETE` took 12 ms. The reboot ended once the servers were back, with the unsaved write and one rollback |
| 64 MiB written through a shared mapping, and more after a wake from the store. Writes mixed with stores. Owners, times and extended attributes | The listing and the hash were the same before and after a reboot. Only `/dev/shm` was lost |
| A reboot of a sentry that had been stopped by a signal: alone, and behind a request, a pause and a fork that were stuck on it | The files were kept each time. Behind the pause and the fork the reboot had to force the guest to halt, and took 5.5 s |
| Three actors on three nodes for 70 s, each with calls, reboots, pauses, forks and changes of memory and disk at once | 3,076 answers, 108 reboots and 73 forks. No answered write was missing from an actor or a fork. Each count of rollbacks equalled the count of reboots, and `store check` passed |
| Flipped bits at eight places in an actor's only pack | Each request failed within 0.2 s, and each reboot kept the files |
| A reboot of an actor that never ran, of a fork, of a fork's source, and of each again from a warm template | All kept their files, also after the source was deleted |
| Own limits, a rescue and a retired build, through the loss of the registry and a rebuild | All stood. A repeat of the rescue did not reboot again |
| A plain HTTP server as pid 1, whose child leaks: Python, Node, `tail /dev/zero`, bash, six at once, and slowly across 25 sleeps | Only the children died, with no rollback |
| `memory` lowered and raised, from each tier; 16 bad or odd bodies | As documented |
| `torpor up` with a relative and an absolute folder. A node, a store server and a member killed, and started by `argv` from `/` with no environment | They joined the servers' cgroup, and no cgroup was left at the end |

Patches 0060, 0070 and 0082, `room.go`, `ballast.go`, `full.go` and `replace.go` were read, and gave no suspicion worth a test.
Of 0071 only the limits were read. 0072 was tested only from outside.

## Wrong guesses

- *"`Split` counts no live bytes if a leaf has left RAM, and so drops packs that hold files."* In fact a leaf of the index stays in RAM once
  it has been read.
- *"A forced halt in the middle of a checkpoint commits half of the memory."* In fact `Save` looks at the sandbox's error last, and so
  fails.
- *"A `PATCH` crashes a halted guest, and loses its unsaved files."* In fact the code that runs the guest hides those errors.

## Left as it is

- A damaged page that is met only after the delivery costs that request its id, and counts a rollback. The error is quick and names the
  reboot. To avoid that, a wake would have to read all the memory first.
- Each tmpfs mount has its own limit on inodes. A child that makes many mounts in a user namespace, and fills them, crashed its own guest.
  It is the guest's limit that stops it.
- We saw by reading that a server that is started by its `argv` in another cpu cgroup than that of `torpor up` makes its own group there,
  and nobody removes that empty group.

## The tests that were changed

| change | verdict |
|---|---|
| The checker's example of a correct history, "repeats", now saves after each of its 64 calls | As strict. Those calls span 6.4 s, which promise 1 no longer allows unsaved. What the history shows, `already_ran` after 64 later requests, is the same |
| `cannotBeSaved` | It bounds a new rule, so nothing was loosened, and the bound is needed: a commit is complete before a client can hear of it. The rule does not see failed saves outside a `no-saves` window |
| `Summary` counts a jump in the number of rollbacks as one rollback | As strict. Only the report prints that figure |
| The `no-saves` window of `outage` | Its faults and their lengths are the same, and it adds a check. **But the window was counted as a fault that struck live work,** which is what shows that a run was strong enough. That is fixed |
| Three 501s left `sandboxes.test.mjs` | Right. Those calls now work, and `reboot.test.mjs` checks each. The other 501s stay |
| `TestAnUpgradeStrandsNoActor` | As strict. Only its set-up moved |
| The attacks `tmpfs` and `inodes` expect `ENOSPC`, where they expected a crash | As strict. They still check that another actor is unharmed, and now also expect a sleep with no rollback. Four other attacks still expect the crash |
| The attack `xattrs` puts 100 attributes on each folder | As strict. It tries for as many bytes, and must still crash |
| `TestRunningOutOfMemoryInPid1IsACrash`, `TestLocate`, `sendBody`, the fault stories | One was renamed, and the others only gained cases |
| `double-activation` | The scenario is unchanged. The node was fixed, and a test makes the race happen every time |
| The actor that sleeps through a rebuild is paused first | As strict. The same equality is checked, and another actor still ends on a durable answer with no pause |
| The slowed clocks of the cgroup v2 machine | **Less strict about time, and no fix is possible on that emulated machine.** The attacks that ran on that machine before did so by the true clock, and now have ten times as long. The tests are the same, and `make test` runs them by the true clock on v1. They show that the cgroups work on v2. They do not show that promise 5, or a bystander's speed, holds on v2 |
