# CI-9. Six tests assumed a speed or an order

## How it showed

A model that studied the suite's failures by chance found it. None was known to have failed.

## Cause

Each slept for a time in place of a wait, or let go of a port that it then needed.

## Fix

| place | mend |
|---|---|
| `TestAGuestThatAnswersFirstStillGetsTheWholeBody` | It waits with no request until the guest sleeps, and then reads once. Our first mend polled the guest, which its second reader found laxer. |
| `TestUpNamesAGuestThatHangsAndSavesItAtASecondSignal` | It waits until the guest has printed that it has the request. |
| The tests of `peer.Dialer` | They connect first, however long a handshake takes, and wait for one whole lease with no byte. Fake time cannot be used, since the watch reads the kernel's counts of real sockets. |
| `localcluster.Process.Signal` | After SIGSTOP it waits until the threads have stopped. `TestUnconfirmed` no longer sleeps. |
| The tests of a hold in `lab/bench/model` | The guest is handed its socket. |
| `torpor upgrade finish` in `test/upgrade` | See EAS-7. |

## Test

    make soak SOAK=3m TESTS='-run Connection ./internal/node/peer'

The tests are their own.

## Cost

None.
