# A detached command keeps running

2027-01-08. Status: in use.

`exec --detach -- make` stood still when its actor fell asleep, 10 s later. A detached command now holds its actor awake until it ends.
The guest agent says in each answer that it has such jobs, and the node keeps one connection open to hear of their end. A detached server now keeps its actor in RAM for an hour, unless it has `--keep-awake 0`.

    go test ./test/agent -run ADetachedCommand

## The options

A hold can be asked for and ended only in a response, and nobody calls the actor when a build ends. Only the last option was built.

- **Hold for `--max-busy` in any case.** A job of a second would keep its actor in RAM for an hour.
- **Short holds that a guest's timer renews.** Each renewal costs a checkpoint, a timer undoes a pause, and its call goes to the template's port, which may not be the guest agent's.
- **A stream that the router keeps open.** It dies with the router, and a pause would wait for it.
- **Make it a background actor,** as an E2B sandbox is. That changes its clocks, and lasts beyond the job.
- **The node asks.** The hold is an ordinary one, so saves, moves, pauses and `--max-busy` treat it as before. The node's call only ends it early, and keeps any hold that the guest has asked for itself.

The actor's record does not say why it is held. So after a move the hold runs to its limit, even if the job ends sooner.
