# Output that nobody reads

2027-01-08. Status: in use.

The guest agent threw away what a job printed after its command had ended, and all that a command printed while it had no client.
It now writes that to two files of 2 MiB for each command. `Connect` and `torpor actor output` serve them, and `exec` says when there may be more.
A command whose client reads it to the end writes no file.

    go test ./internal/agent ./test/agent -run 'Output|Backlog|Transcripts|AClientThatDetaches|AfterAClientHasDied'

## The problem

[CLI-16](bugs/CLI-16.md) shows that no rule can both return from `server &` and wait for `(sleep 2; echo late) &`. We took that to mean that the output had to be lost.
That was the wrong guess: it only has to come by another call. The guest agent even said that the output was still open, and no client read that field.

## The options

None but the last was built, so there are no numbers to compare.

- **A ring in the guest agent's heap.** A few chatty servers would add megabytes to the memory that each checkpoint saves and each wake may fetch.
- **A file for every command, deleted once it was read.** It is the simplest, but every command that prints would create, write and delete a file.
- **A file only for what a client may lack.** Output goes there while the process has no stream, and so does the rest of a stream that is released or given up.

A cut stream cannot be told from one whose router has died, so it is left as it is: a `Connect` copies what it still holds, and its own client can still resume it.
Each piece carries its offset in the process's output. So pieces may reach the file out of order, or twice, and a reader sorts them.
Our first plan kept the file in order, which fails when a job prints before the stream of its detached command has been released.

## What a new client gets

A `Release` says which message its client has read, and `Connect` goes on exactly there. A client that died has said nothing.
Bytes that were written to its response may or may not have arrived, so `Connect` does not repeat them, and `torpor actor output` has them.
We took that for a window of milliseconds. A test that killed a real router lost a whole line: a node read on for a second after its client had gone,
so that a repeat could find the answer. It no longer does for an E2B stream, which is resumed and never repeated. For other clients the second remains.

## The cost

- A detached server dirties up to 4 MiB of the disk, over and over, which checkpoints must save. Each piece is an open, two writes and a close, so that no open file slows a wake.
- E2B's own `connect` begins at the present. Ours may begin earlier.
- `exec` prints a line on stderr after `server &`. E2B's SDK shows nothing, since its stderr is the command's own.
- `--wait-output` leaves the command's first process unreaped while it waits, so that a signal or a timeout can still find its jobs.
- An actor with an older guest agent still loses the output. `exec` says so.
