# NEW-341. Timers of one actor that are due together fire one at a time, and late

## How it showed

The second tester of the clients found it, with no fault. Of 64 timers for one moment, the last came 16 to 18 s late, though the guest
answered each at once. Of 8, it came up to 3.9 s late. A single timer came 0.2 s late. That breaks promise 121.

## Cause

A node looks for due actors every 250 ms, and then claims and fires one timer of each. The next waits for the next look.

## Fix

At first the node that got the answer to a timer's call only went straight on to that actor's next due timer (`fireNext`). The last of 64 then came 2.1 s late on a quiet machine,
because each call still waited for the save of the one before.

Now the next call sets out as soon as the last has been delivered, under the same claim (`timer/together.go`). The actor's node delivers it during an upload, and it shares the next cut.
It waits only for an answer that names its own timer, and is refused if that has cancelled it. We did not send all 64 at once, since a client's request would then wait behind them all.

For 250 ms such a call also goes before the cut that the earlier answers wait for. These runs were on six busy cores, where 64 plain requests in a row took 0.5 s:

| variant | how late the last of 64 came, in s | saves |
|---|---|---|
| each call waits for the last one's save | 3.3 | not counted |
| each follows the last one's delivery | 1.2, 1.5 | about 33 |
| and goes before the cut | 0.7, 0.9, 0.8 | 6 to 12 |

On a quiet machine the last came 0.4 and 0.5 s late, against 2.5 s for 444f6270.
The calls still come one at a time, so a busier machine passes the limit of 1 s.

## Test

    go test ./internal/service/timer -run TestTimersThatAreDueTogether
    go test ./internal/router -run TestCallsOfRepeatingTimersDoNotWaitForEachOthersSaves
    KNOWN_BUGS=fail go test ./test/scripts -run TestTimersThatAreDueTogetherFireOnTime

The first two let no save end until the later calls have been delivered. The last goes by the clock, and so keeps its mark.

## Cost

Each timer's call makes up to two more reads of the registry. A crash can undo several calls, which are then made again, each by itself.
The save of a quick call may wait for a slow one after it to begin its response.

## Why the rest stays open

An actor gets its requests one at a time, and a timer's call is a request. So the last of 64 cannot come sooner than 64 requests take, which was 0.5 s on the busy cores above, and has no bound for a slower guest.
One call for several timers would change what a guest is sent, and so break every guest that follows the documents.
