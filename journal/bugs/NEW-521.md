# NEW-521. A wake repeats the edges of an epoll that is in flight on a socket

## How it showed

It is what the fix of [NEW-261](NEW-261.md) left, and its author knew of it. An epoll's last descriptor is sent over a socket, and the actor sleeps
before that is received. The epoll then reports once more each descriptor that is still ready. No event is lost.
Any edge-triggered epoll may also report pid 1's standard streams again, since a wake replaces those files.

## Cause

A save and a restore find epolls through the processes' descriptor tables. One that they do not find has all its descriptors put on its ready list, which is the safe side.

## Fix

The sandbox's kernel keeps a set of all its epolls, as it does for timerfds (`epolls-in-flight`). Pid 1's standard streams may still be reported again.

## Test

    go test ./test -run TestAWakeRepeatsNoEdgeOfAnEpollInFlight

## Cost

To make or close an epoll takes one more lock.
