# Trying to break split requests and `in_part`

2027-01-10. Status: a record.

A model that had not written [split requests](split-requests.md) read their changed tests, and tried them on real clusters.
No confirmed sync was lost. It found four faults, which are mended. The worst let an actor's token read an erased key, by an export.

    sudo go test ./test/backup ./test/requestpath -run 'TestAnActorsTokenExports|TestASuccessGetsOutIf'
    go test ./internal/policy/ownership ./internal/telemetry/guestlog/gather -run 'TestASplitHeadGetsOneTry|TestOutputThatIsWithheld'

The scripts for the rest were not kept. The load was about 100, on 32 cores.

## What was mended

| how it showed | mend |
|---|---|
| An admin read a key, deleted its file and rebooted the actor. A token that was made afterwards exported it, and the key was in two kept answers. It was in no page of memory or disk. | Only an admin's or a tenant's export has the answers. The ids stay spent in any. |
| A guest answered 202, and read its body 11 s later. Bodies of 70, 300 and 900 KB arrived whole, and yet their answers were broken off. | A success gets out if the guest's kernel has the whole body, which a checkpoint then holds. That is about 500 KiB. Beyond it a sleep could lose the rest. |
| After a change of its memory, an actor with `needs_reboot` stayed locked, and showed a crash loop of 0 crashes. | New limits give the split head one more try, as they end any other crash loop. The refusal also says that a reboot keeps the commit, since its advice began with a rewind. |
| The log of a guest that had synced, and whose server had died, got 503 with only "context deadline exceeded". So did one with the store frozen. | The error says that the output waits for a checkpoint. It still waits. |

The first came from two fixes of one day. One closed the rewind to such tokens, and the other put the answers in the file.

## What stays

- **A sound guest can be locked out.** Its node crashed during a split, it finished the request and slept, and its next request made it exit. It then needed a reboot.
  To lock only after a second exit would send a fragile handler's call three times. To lock only a life that has called out would spare this case, but not a first request that meets the repeated call.
- **Reading the log can split a request,** 5 s after its sync. If that request then exits, the actor needs a reboot, where an unread log would have let it roll back. Not to split would withhold the log for the whole request.
- **A pause on a sandbox build of format 3 drops an unread answer.** The guest got `ECONNRESET` in three cases of three, and never a clean end.
  On a real build of format 4 the pause was refused in all three, and the guest then read its answer. On both, an answer whose connection had been reset was still read after the pause.

## What held

| what was tried | result |
|---|---|
| SQLite confirms commits in answers, streams and calls, under 17 faults, in a serial template | 0 of 4,344 lost in 19 rollbacks |
| The same under 17 faults, in a concurrent one | 0 of 4,426 lost in 20 rollbacks |
| A pause, fork, snapshot, export, move, drain, stop and repeat while a split request was open | Each waited for its response. The call came once. |
| A reboot, and a rewind, at that moment | The reboot kept the commit, and the rewind listed the request as wholly lost. |
| A backup at that moment, and its restore | It exited with 1. The restored actor had the commit, and the request was in both lists. |
| A locked actor's fork and export, each rebooted | Both had the commit. |
| A locked actor with four fallbacks went cold, and was rewound to two of them | Every byte was right, and the store's check passed. |
| An actor that b213b34e had crashed and rewound, split after the upgrade | The commit was kept, and both old snapshots gave the right lists. |
| 376 rounds of snapshot and rewind, and then three pairs of rewinds | `lost` stayed at 378 ranges. |

E2B's sandboxes were not tried. By reading, all their requests are concurrent, and so none is split in this way.

## The changed tests

| tests | verdict |
|---|---|
| `synced_test.go`, `doomed_test.go`, `ownership_test.go`, `calls_test.go`, `unread_test.go`, `fallbacks_test.go` | They follow the decided rules, and ask for as much as before. |
| `TestLostListsNoRequestWhoseWorkTheGuestHas`, `TestLostListsARequestWhoseLateWorkIsUndone`, package `checker` | Stricter. |
| `TestARequestThatIsCutShortNeverLooksWhole` | It follows the decided answer, and still asks for the guest's reset. |
| `crashAfterLiveCheckpoints` | As strict. It waits out the probation, and fails if that never ends. It must still lose a step. |
| The rule `lost-is-true` | Looser than it need be: it excuses any seq in `in_part`, though a split request that was answered is durable. The checker's owner was told. |
| `contents` in `registry/server` | As strict for keys, values and revisions. |
| `test/queue`, `test/planted`, and the benchmarks' tests | They only gain assertions. The shortcut in `findAll` skips no match. |
