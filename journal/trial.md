# What a rebase's trial may show

2027-01-10. Status: in use.

A [rebase](rebase.md) tried its command on a copy that it threw away, and that copy could talk to the outside. So it confirmed work that was then lost, and no limit or count knew of it.
The trial is now a guest of the halted incarnation. What it sends after a sync is held, and ends the trial as passed. If it has sent anything before that, its files are kept, or else a rollback is counted.

    sudo make test TESTS='-run TestARebaseLosesNothing ./test/backup'

## Options

They were judged by reading. Only the chosen one was built.

| option | verdict |
|---|---|
| Give the trial no network. | A command that needs a database or a token to start could never be rebased. |
| Shut the gate after a sync, and wait for the port. | The same holds for any command that syncs and calls out. A token that changes at each use is still lost. |
| Let the call out, and copy the kept files back after a refusal. | The old memory would have other files beneath it. The copy would also have to be committed before each such call. |
| Keep the trial's memory, as the real boot. | A guest that is saved with a call held has that call reset at its wake. One that then exits does so at every wake. |
| Commit at the trial's first outbound call. | Nothing would happen twice. But a command that only looks a name up and then fails would cost the actor its memory. |
| **Commit at its first call after a sync, and keep its files if it has called out at all.** | Chosen. It is the rule of every guest: what follows a sync waits for a checkpoint, and other losses are counted. |

## What it costs

A command that fails only after it has synced and called out is not refused. The answer has `"started": false`, and the snapshot is the way back.
A refusal raises `Torpor-Rollbacks` if the trial has called out, though no request is lost.

A trial still takes no worker, and its memory is not counted. A reboot, a rewind and a rebase still share one message, whose fields tell them apart.
