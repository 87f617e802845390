# Durable commands and copies

2027-01-08. Status: in use.

`cp` into an actor and `exec` reported work as done that a crash then undid, and only the next command warned of it.
Now `cp` into an actor always waits for a checkpoint, `exec --durable` does so on request, and `--expect-rollbacks` lets a script notice any other loss.
It costs one save for each such command, and needs nothing new of the guest agent.

    go test ./test/agent -run TestACrashUndoesNoCopyAndNoDurableCommand

## The problem

A trial as a new user killed a node just after a `cp`, and the file was gone. A stress test did the same to `exec`.

## The options

None but the last was built.

- **The guest agent calls `fsync`,** which makes an answer durable. But a template may turn that off, old guest agents never call it,
  and in the code of uploads it would make every small write of E2B's SDK wait for a save. The guest agent calls `fsync` nowhere.
- **`Torpor-Durable` on the command's stream.** A stream is a run of responses, one for each MiB and each move, and a client cannot know which is the last.
  Each would cost a save for its header, and another for its end.
- **One durable `GET /health` after the command's end.** Its checkpoint holds all that came before. It is sent with the rollback count
  that the command began with, so a crash between the two is an error. That is `Client.Save`.

A durable answer is held for its checkpoint whatever its `Torpor-Wait`, so `Save` has a bound of its own: 10 s more than `--wait`.

## The cost

On one node, at a load of about 400, the median of 15 runs of `exec -- touch FILE` was 119 ms, and 169 ms with `--durable`. A second pass gave 130 and 217.
