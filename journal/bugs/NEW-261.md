# NEW-261. A wake made an edge-triggered epoll report its ready descriptors again

## How it showed

The helper who ran `make suites` found it while reading why CPython's `test_epoll` had failed. A pipe's unread byte is reported once, the actor sleeps, and the byte is reported again.
A program that uses `EPOLLET` as Linux advises, with descriptors that do not block, only makes one more call.

## Cause

gVisor does not save an epoll's list of ready descriptors. A restore puts every descriptor on it.

## Fix

With patch 0205, a save notes the events that each watched descriptor has, and whether they have been reported. A restore leaves a descriptor off the list
only if it is edge-triggered, its events had been reported, and it has no others once the network and the file systems are restored. That last check finds the connections that a restore ends.

To miss an event would hang a program, so in any doubt a descriptor is still put on the list:

- A save may be disturbed by a notification for a descriptor that it has noted as reported. The checkpoint then says so, and its restore lists every descriptor.
  Tasks, timers and the network are paused in a save, and we know of nothing that does this. So that path has no test.
- An epoll for which no process has a descriptor, such as one in flight on a socket, has all its descriptors listed. That is [NEW-521](NEW-521.md).
- A file of the host, such as pid 1's output, is a new one after a restore, and the host's epoll reports it afresh.

## Test

    go test ./test -run 'TestAWakeRepeatsNoEdgeOfEpoll|TestAWakeKeepsTheEdgesOfEachKindOfFile'
    go test ./test -run 'TestAConnectionThatAWakeEndsGivesAnEdge|TestAWakeLosesNoEdgeOfAnEpollInFlight'

The second pair checks that no event is lost, and passes without the patch too.

## Cost

Each save and each restore goes once through all descriptor tables, and asks each watched descriptor for its events. That was not timed.
An actor keeps its old sandbox build, and so the bug, until a reboot.

## Review

A second helper found that the fix could lose an edge of an epoll inside another. That is [NEW-551](NEW-551.md), which is fixed.
With that fix, a Go server that kept pipes, a FIFO and TCP and Unix sockets full, a Node server and a Python asyncio server each started from a warm template.
Each went through six pauses, a fork and a snapshot, and none stalled. The test that lost its mark asserts what it did before.
