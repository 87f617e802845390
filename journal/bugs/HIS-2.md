# HIS-2. A crash lost timers that a concurrent guest had set during a cut

## How it showed

A model that checked its record of clients' requests against the promises found it. The guest wrote whole answers with timers a moment before it was stopped for a checkpoint. After a crash it remembered them, and no call came. That breaks promise 119.

## Cause

Those requests counted as open at the cut, since the node had not yet read their headers. So the commit did not wait for their timers. A crash then put them in `lost`, which also hid any timer that had been stored.

## Fix

Before its commit, a save asks the link how much the guest has sent for each request that was open, and waits until any header among that has its timers in the registry (`awaitTimersOf`).
A timer that such a request sets before the commit is marked `AtCut`, and outlasts the loss of its request. No node can tell on which side of the cut the guest decided, so such a timer may be called needlessly.

A header that is still in the guest's own kernel at the commit is not seen. Its connection is reset after a crash, like that of any response which is cut.

## Test

    go test ./internal/router -run TestACrashLosesNoTimerThatWasSetDuringTheCut

## Cost

Each frame from a guest takes one more lock. A commit may wait for one write of timers.

## Again: a guest that resumed in the middle of a request remembered a timer that never fired

### How it showed

A model that tested old suspects showed three ways: a crash during a split request, a crash with the header under `TCP_CORK`, and a stop that cut a slow concurrent request.

### Cause

The guest wrote its header to a connection that the restore or the node had closed.

### Fix

The guest's kernel watches each connection from the node for the answer's header (patch 0720). Before a cut or a hang-up, the node names the requests that are open. Their timers are kept, even if the write fails.
The node takes them after each cut, and adds them before the commit. They only add: what such an answer moves or cancels is still called, with its old seq.

**What is left.** A server that writes nothing once it has seen the close, as Node's does by our reading, shows no header to anybody. Nor does one that gives up after a failed write of the status line alone.
An older sandbox build keeps nothing. A request that gets its connection in the instant between the naming and the cut is not named.

### Test

    sudo make test TESTS='-run TestAnAnswerThatNobodyReadsSetsItsTimer ./test/durable'

### Cost

One more call to the sentry for each checkpoint, and one for requests that are open at a cut or are cut off. The sentry copies up to 2 KiB of each answer, or 64 KiB if its header is longer. None of this was timed.
Such a timer is late by up to `--checkpoint-every`.

### What else was considered

- To call every guest that resumes in the middle of a request. That sends a `POST` to programs that have never asked for a timer, and still does not fire the timer.
- A way to set timers with no open response. It helps only programs that are rewritten.
- To hide the close from the guest until it answers. That would cover Node, but every long poll that a pause has cut would then wait for ever.
