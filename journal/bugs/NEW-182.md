# NEW-182. On a swamped machine, a guest whose server has died outlasts its doubt, and is saved as it dies

## How it showed

A run of the outsider's check found it. The check broke `every-actor-wakes-from-the-store`, and so promises 19 and 60, with seed 80101 at a load of about 400.
A guest ran `python3 /guest.py; sleep 2; exit 1`. Its server exited between two requests, and a pause came 0.7 s later. The pause was answered after 5.4 s.
From then on the guest exited at every wake, and no request was delivered. Only a reboot would have helped, which gives up its memory.

## Cause

The fix of [NEW-20](NEW-20.md) doubts such a guest for 5 s of wall time (`outlived` in `internal/node/doubt.go`). The pause's 5.4 s show that the doubt began and ran out.
The guest needs only 2 s, so it was kept from running for much of that time. The record does not show whether it lacked a worker or the host's processors.
The doubt left out only the time in which a guest is kept out of RAM.

Two more limits went by the clock in the same way: the minute after a hang-up, and the second after which the open port of a guest that has hung up is believed.

## Fix

All three limits now count the time in which the guest has lived (`sampleLife` and `noteSample` in `internal/node/doubt.go`). The node takes a sample every 250 ms.

- If every task is blocked, and the sentry says that no timer is due, the time since the last sample counts. The sentry must be asked, since a starved one is late with its timers.
- Otherwise only the processor time counts that the sandbox has used meanwhile, and none if it is waiting for the store or the disk.
- One sample counts for at most half a second, so a node that was frozen does not take that for a sign of life.

The timers of a doubted guest that has been lowered no longer wait, because its doubt would wait with them.

As [NEW-20](NEW-20.md) says, a guest that takes longer than its doubt to exit, in its own time, looks just like one that lives on. That no longer depends on the machine's load.

## Test

    go test ./test/scripts -run TestAStarvedGuest
    go test ./internal/router -run TestAStarvedGuestWhoseServerDiedIsNotSaved
    go test ./internal/node -run TestADoubtCountsOnlyTheTimeInWhichItsGuestLives

The scripts give a real guest 3% of a processor, and its death takes 0.25 s of one, or 0.1 s after a hang-up. Without the fix it is saved, and exits at every wake.
The second test was marked as a known bug. Its stand-in only exited late, and now says that it has work to do. It covers four ways of being kept from running, and demands that a guest which then lives on is saved.

## Cost

A guest that hangs up or closes its port on purpose, and goes on computing, is saved later by as much as it is slowed down. With a tenth of a processor, a pause after its port has closed takes 50 s, and is refused if its wait is shorter.
A doubted guest costs two calls to its sentry, and a reading of its processor time, four times a second.

## Review

A second engineer read the samples for time that counts though the guest cannot run, and found none that matters. The opposite error is real, and is a further cost.
A guest whose timers are very short is seldom seen idle, and uses little processor time. Real guests hung up once, at a load of about 120, while a thread slept in a loop:

| the thread's sleep | until a durable answer | until a pause |
|---|---|---|
| none, or 20 ms | 1.3 s | 1.1 s |
| 4 ms | 2.8 s | 1.6 s |
| 1 ms | 4.7 s | 3.2 s |
| 0.2 ms | 5.3 s | 5.4 s |

Every call succeeded. By the same ratio, such a guest that closes its port would be doubted for up to 25 s, and a pause with the default wait would be refused meanwhile.
