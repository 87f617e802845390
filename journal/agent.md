# The guest agent, and streams that outlast a move

2027-01-04. Status: in use.

A pause or a move ends every connection to a guest, yet a command's output must reach its client exactly once.
So each response of the guest agent stops after 1 MiB, and the client asks for the rest. That request is also its acknowledgement.
Nothing is lost or repeated, and the price is one request for each MiB.

    go test ./test/agent -run 'NothingIsLostOrRepeatedAcrossMoves|TheAgentOutlivesALackOfProcesses'

That checks the design. The program that measured the first table was not kept.

## The problem

The guest agent is our server inside an actor, which runs commands and handles files. A pause or a move ends every connection to it.
A command's output, its exit status and a watch's events must still reach the client, once each. And the agent must stay small, because its heap is part of every checkpoint.

## How much a broken connection loses

Our first thought was a ring of recent output, replayed from the client's offset. That needs no acknowledgements, but the ring has to be larger than all that can be on its way to the client.
So we stalled a client, let a process write until it blocked, paused the actor, and read what was left. These are the results on one node, in KiB:

| written | received | lost |
|---|---|---|
| 6,528 | 3,136 | 3,392 |
| 10,016 | 4,384 | 5,632 |
| 6,752 | 3,360 | 3,392 |

The lost bytes were in the guest's socket, in the node's end of the guest's network, and in the node's buffers before its check of the fence.
A second node adds more buffers, and a router that dies loses the rest too. So no size of ring is safe by construction.

| option | verdict |
|---|---|
| a ring, and no acknowledgements | It takes 10 MiB or more for each command, and that is still only a guess |
| spool the output to the guest's disk | Every byte is then saved three times, and `yes` fills the disk |
| a separate call that acknowledges | It is exact, but it is one more thing for each client to get right |
| **each response stops after 1 MiB, and the client resumes** | It is exact. Resuming is the acknowledgement, so every large output runs the code that a move needs |

The price is a request for each MiB. On three virtual machines of 8 cores, 500 MiB took 14 s to come out of `exec`, and 26 s to go in by `cp`, in one run each. We have not looked at where that time goes.

**The response stays open after it has sent its share.** Closing it looked simpler. But the actor would then be idle in the middle of a command. And the agent could not tell
`exec | less`, which may wait an hour, from a client that has died.

**When the buffer is full, the process waits,** as it would on a pipe. If no response is open, it waits 60 s, and then the stream ends with `data_loss`. So a server whose client has
died is held up only once. That time is counted in 60 steps. When we built this, a guest's clock ran on while it was frozen in RAM, so a single timer would have fired at the thaw,
just before the client resumed. ([suspend](suspend.md) says which clocks stand still now.)

**The client names the stream,** because the connection may end before the first message, and the client then knows no pid. The stream's numbers are in an extra field, which E2B's SDK ignores.

## Other choices

- **The agent uses no library for the Connect protocol.** Only JSON is used, and the framing is 30 lines. The program is 6.9 MB, against 6.6 for `verify-guest`, which is little more than `net/http`.
  Outside a sandbox it has 1.4 MiB of its own pages, and made 2 context switches in 100 idle seconds. A command and a pause store 58 to 84 KiB.
- **The agent has no thread for each child.** `os.Process.Wait` blocks a thread, and each thread would be restored at every wake. So the agent waits for `SIGCHLD`. [The sandbox](../third_party/gvisor/README.md) reaps orphans.
- **`cp` is an ordinary command.** It runs the agent's own program with a tar on stdin or stdout. So it is resumed like any other command, needs no `tar` in the image, and has the user's rights.
  A request for each file would have cost a registry transaction each.
- **A request to a closed port is refused at once.** Holding it, as we do for the template's port, would hold up the actor's queue of requests, and so the very command that starts the server.
  To tell a closed port from a guest that is booting, the node tries the template's port.

## What we got wrong

**A fork bomb crashed the agent.** Go ends a program that cannot get a thread. With the limit on processes used up, 16 uploads rolled the actor back.
Making four spare threads at the start passed that test, but only moved the point of failure. Our gVisor patch 0018 lets pid 1 have 256 threads, whatever the other processes do.
