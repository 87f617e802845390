# Counting the loss of work that no hold covers

2027-01-08. Status: in use, with patch 0230. [KD-49](bugs/KD-49.md) has since made stores through a mapping count.

An idle guest runs for up to 10 s, and a checkpoint in that time cleared the record's mark of unsaved work. A crash then lost 30 lines that the log had shown, and counted no rollback.
Now the sentry counts changes to files and output, the node marks the record when that count moves, and the log waits for the mark.
A guest that has only polled since its cut still counts no rollback. The cost is one step in the registry, for an idle guest that works after a checkpoint.

    go test ./test/durable -run 'TestACrashCounts|TestTheDeathOfANode'

## The problem

The mark was set by a delivery, a hold or an outbound call. A checkpoint of a guest with none of those cleared it, though the guest ran on.
That happens after every durable answer, and so became common with [durable syncs](fsync.md). A resume also runs a guest with no mark.

## The options

| option | verdict |
|---|---|
| Keep the mark until the checkpoint of a frozen guest. | Sound and simplest. But a crash within 10 s of a durable answer would count a rollback that lost nothing. Every session that expects a count would then be stopped, and "a durable answer is safe" would look false. It is what an older sandbox build gets, since that cannot count. |
| Stop the guest at the cut, and mark the record before it runs again. | Sound, and exact for a guest that blocks. But few do: Python's `serve_forever` wakes twice a second, and Go's and Node's runtimes have timers too. So within half a second it is the first option, with a stop and a step more. |
| Freeze the guest at each durable answer. | The next request pays a wake, and a server that was started in the background stands still. |
| Mark only when work shows, in the log or on the network. | No client could prove a loss. But files that a guest has written for seconds would go uncounted, only because nobody had looked. |
| **The last, and also mark as soon as the guest changes a file, writes output or computes.** | Chosen. |

None of the others was built. Their verdicts come from reading the code and the runtimes' habits.

## Why it is sound

Work can show in three ways: an answer, outbound traffic and the log. Each waits for the mark. `test/model/waiting.pml` checks that, and fails without either of the two new guards.
What stays uncounted is light work in memory alone that nothing has shown, and a store through a shared mapping with no `msync`.
The restored guest has the clock and the timers of its cut, so it does that work again. No client can tell that from a guest that was frozen at its cut, as any idle guest may be.

The node looks at the count every 200 ms while a guest runs, at each cut, before it shows the log, and when the guest crashes.
It does not look between a wake and its first delivery, which would put a second step in the registry on the path of every boot.

## What we had not seen

- The checkpoint's own copy of the log was taken after the guest had gone on. So it could show lines whose work the checkpoint lacked, with no node left to count them. It is now taken while the guest is stopped.
- A change just before a cut is no longer "since the cut", though no checkpoint has it until the upload ends. So the cut itself marks the record if nothing else has.
