# NEW-261. A wake makes an edge-triggered epoll report its ready descriptors again

This bug is open.

## How it showed

The helper who ran `make suites` found it while reading why CPython's `test_epoll` had failed. A pipe's unread byte is reported once, the actor sleeps, and the byte is reported again.
A program that uses `EPOLLET` as Linux advises, with descriptors that do not block, only makes one more call.

## Cause

gVisor does not save an epoll's list of ready descriptors. A restore puts every descriptor on it.

## Fix

None has been tried. A restore would have to keep the list, and add each descriptor that the restore itself makes ready, such as a connection that it ends.
To miss one of those would hang a program, which is worse than an event too many.

## Test

    KNOWN_BUGS=fail go test ./test -run TestAWakeRepeatsNoEdgeOfEpoll

## Cost

None.
