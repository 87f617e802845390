# Guests that crash

Three things went wrong around a guest's own crash. Figures are from single runs on a busy shared machine.

## Half an answer looked whole

A response with no length and no chunks ends when the guest hangs up, and Python's `http.server` answers that way by default. A process that dies
hangs up too. In a test, each of four ways of dying half way gave the client a clean end.

- **Wait a while after each such response, to see if the guest exits.** Every answer pays, no wait is long enough on a busy machine, and a child's death is missed.
- **Have the sandbox reset a dying process's connections.** That also throws away the unsent end of a whole response whose process then fails, as a CGI script's may.
- **Ask the sandbox, after the end of file.** Chosen. It is one call, and only for such responses.

We first asked only whether the socket had been closed by an exit. Trying it by hand showed that `sys.exit` in a handler still passed, because the server
closes the socket on its way out. So the sandbox now notes which task hung up, and answers once that task has exited or has waited for something.
An ordinary server does one or the other at once, and its answers still took about 10 ms in all. One that computes straight after holds the end up, for about a second at most.
A server that hangs up half way and lives on cannot be told from one that has finished.

## A guest that exits at every wake

A cut can catch a guest that is about to exit. Each request then cost a wake, an id and a rollback, for ever.

- **Go back a checkpoint, or boot the command afresh on the same files.** Users might like either. Promise 1 allows neither.
- **Back off after some crashes in a row.** That also punishes a sound actor whose client repeats a fatal request.
- **Find out whose fault it is.** Chosen. After three exits the guest runs for a second with its requests held back. If it dies even so, it is left
  asleep for 1 s, then 2, and up to 30, and `GET` says why. If it lives, it is not tried like that again until 7 exits, then 15.

A doomed guest now spent three ids, and was woken five more times in the next 12 s. A sound one took 70 fatal requests in 9.7 s.
The count is in the record, so it holds on every node.

## The list of what was lost

The record kept the last 1,024 ranges, and every request rewrites the record. The ledger knows of each undone request, but reading it
would have a `GET` fetch from the store, and it lacks the latest crash. So each 32 ranges move to a key of their own, in the step that abandons the
incarnation. After 1,100 crashes the record is under 256 bytes. Only a `GET` of such an actor makes a second read.
