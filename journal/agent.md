# The guest agent, and streams that outlast a move

**The problem.** A pause or a move cuts every connection to a guest. A command's output, its exit status and a watch's events must reach the client
all the same, once each, from a program whose heap is part of every checkpoint.

## How much a cut loses

Our first thought was a ring of recent output, replayed from the client's offset. It needs no acknowledgements, but has to be larger than all that can be on its way.
So we stalled a client, let a process write until it blocked, paused the actor, and read what was left. On one node, in KiB:

| written | received | lost |
|---|---|---|
| 6,528 | 3,136 | 3,392 |
| 10,016 | 4,384 | 5,632 |
| 6,752 | 3,360 | 3,392 |

That is the guest's socket, the wire's, and the node's run-up to the gate. A second node adds more, and a router that dies loses the rest too. No size is safe by construction.

| option | verdict |
|---|---|
| a ring, and no acknowledgements | 10 MiB or more for each command, and still only a guess |
| spool to the guest's disk | every byte is then saved three times, and `yes` fills the disk |
| a call that acknowledges | exact, but one more thing for each client to get right |
| **each response stops after 1 MiB, and the client resumes** | exact. Resuming is the acknowledgement, so every large output runs the code that a move needs |

The price is a request for each MiB. On three virtual machines of 8 cores, 500 MiB took 14 s out of `exec` and 26 s in by `cp`, once each. We have not looked at where that goes.

**The response stays open after its window.** Closing it looked simpler. But the actor would then be idle in the middle of a command, and the agent could not tell
`exec | less`, which may wait an hour, from a client that has died.

**When the buffer is full,** the process waits as on a pipe. With no response open it waits 60 s, and then the stream ends in `data_loss`, so a server whose client has
died is held up once. That time is counted in 60 steps, because a guest's clock runs on while it is frozen in RAM, and one timer would fire at the thaw, just before the resume.

**The client names the stream,** since a cut may come before the first message, and then it knows no pid. The numbers are an extra field that E2B's SDK ignores.

## Other choices

- **No Connect library.** Only JSON is used, and the framing is 30 lines. The program is 6.9 MB, against 6.6 for `verify-guest`, which is little more than `net/http`.
  Outside a sandbox it has 1.4 MiB of its own pages, and made 2 context switches in 100 idle seconds. A command and a pause store 58 to 84 KiB.
- **No thread for each child.** `os.Process.Wait` blocks one, and each would be restored at every wake. We wait for `SIGCHLD`. Orphans are [the sandbox's](../third_party/gvisor/README.md) to reap.
- **`cp` is a command.** It runs the agent's own program with a tar on stdin or stdout. So it is resumed like any other, needs no `tar` in the image, and has the user's rights.
  A request for each file would have cost a registry step each.
- **A closed port is refused at once.** Holding the request, as for the template's port, would hold up the mailbox, and so the very command that starts the server.
  To tell a closed port from a guest that is booting, the node tries the template's port.

## What we got wrong

**A fork bomb crashed the agent.** Go ends a program that cannot get a thread. With the limit on processes used up, 16 uploads rolled the actor back.
Making four spare threads at the start passed that test, but only moved the edge. Patch 0018 lets pid 1 have 256 threads whatever the others do.
