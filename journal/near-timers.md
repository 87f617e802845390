# Letting near timers run out before a freeze

2027-01-08. Status: in use.

A dev server missed an edit for good if its actor slept between two edits, because its watcher's timer of 50 ms stood still with the monotonic clock.
Now a guest is frozen only once it is blocked and has no timer in the next 100 ms, or after 250 ms. It holds no worker while it waits.
A guest with no near timer pays two more calls to its sentry.

    go test ./test/durable -run 'TestAWatcherSees|TestAGuestThatNeverSettles'

## The problem

The watcher drops a change that comes before a timer from the last change has fired. With a pause between them, edits that were 2 s apart were 31 to 47 ms apart on the guest's clock.
With 100 ms awake before the pause, none was missed. A freeze for a wanted worker comes sooner still.

## The options

| option | verdict |
|---|---|
| Let the monotonic clock count the sleep. | [We stopped it](suspend.md) because timeouts and V8's collections then fire at each wake. |
| Let it count the first 100 ms of each sleep. | It costs nothing, and would cover a throttle that compares times and sets no timer. But the timer would fire at the wake, in a race with the request. And a watcher that had not yet read the first edit would start its timer only then. |
| Always stay awake for 100 ms. | Every pause pays for what few guests need. |
| **Stop the guest, ask for its next timer, and wait only for a near one.** | Chosen. It uses the state and the call that [waiting](waiting.md) actors and running E2B sandboxes have. |

## The bounds

- **100 ms** is twice the watcher's timer, and is the time at which the experiment missed nothing. It counts from when the guest is first found blocked, since the watcher sets its timer only when it has read the event.
  It is fixed then, so a fast periodic timer costs 100 ms and no more.
- **250 ms** ends the wait for a guest that never blocks, or that gets no worker. It lets a neighbour use up one time slice first.
- **20 ms** is how long a guest may compute on a worker that another actor wants. Before, it gave that up at once.

Once a guest has begun to settle it is frozen at the end, unless it has found work. Otherwise a guest with a fast timer could keep RAM that is wanted, by beginning again and again.
Clients see it as `asleep` while it is stopped, since `waiting` says that a request, a stream or a hold is open.
No cut is made meanwhile, since the freeze would need another. A guest does not settle if its next request is waiting already, if it is being rebooted, or if it has been lowered.

## What it costs

One node with one worker ran Python guests, on a busy machine. Each cell has the medians of two runs, in ms.

| guest | a pause, before | after | a request to two actors in turn, before | after |
|---|---|---|---|---|
| It blocks with no timer. | 24, 27 | 27, 32 | 13, 18 | 14, 17 |
| It polls every 500 ms. | 25, 41 | 30, 54 | 15, 26 | 15, 24 |
| It has a timer every 10 ms. | 32, 35 | 126, 134 | 20, 21 | 13, 16 |

We expected the last guest to slow its neighbour. It did not, probably because its next request finds it stopped and not frozen.

## What is left

A throttle that only compares the clock, with no timer, is not seen. Nor is one that is longer than 100 ms.
