# NEW-521. A wake repeats the edges of an epoll that is in flight on a socket

This bug is open.

## How it showed

It is what the fix of [NEW-261](NEW-261.md) left, and its author knew of it. An epoll's last descriptor is sent over a socket, and the actor sleeps
before that is received. The epoll then reports once more each descriptor that is still ready. No event is lost.
Any edge-triggered epoll may also report pid 1's standard streams again, since a wake replaces those files.

## Cause

A save and a restore find epolls through the processes' descriptor tables. One that they do not find has all its descriptors put on its ready list, which is the safe side.

## Fix

None has been tried. The sandbox's kernel would keep a set of all its epolls, as patch 0161 does for timerfds.

## Test

    KNOWN_BUGS=fail go test ./test -run TestAWakeRepeatsNoEdgeOfAnEpollInFlight

## Cost

None.
