# Guests that crash

2027-01-04. Status: in use.

Three things went wrong when a guest crashed: half an answer looked whole, a guest could crash at every wake for ever, and the list of lost requests grew in the record.
Now the node asks the sandbox whether the sender died, it leaves a guest that dies by itself asleep for growing times, and old parts of the list move to keys of their own.
A guest that died at every wake used up only three request ids, and after 1,100 crashes a record is under 256 bytes.

    go test ./test -run 'AResponseWithNoLength|AGuestThatExitsAtEveryWake'

The figures are from single runs on a busy shared machine.

## Half an answer looked whole

A response with no length and no chunks ends when the guest hangs up, and Python's `http.server` answers that way by default. A process that dies
hangs up too. In a test, each of four ways of dying half way gave the client a clean end.

- **Wait a while after each such response, to see if the guest exits.** Every answer pays, no wait is long enough on a busy machine, and a child's death is missed.
- **Have the sandbox reset a dying process's connections.** That also throws away the unsent end of a whole response whose process then fails, as a CGI script's may.
- **Ask the sandbox, after the end of file, whether the sender died.** We chose this. It is one call, and only for such responses.

We first asked only whether the socket had been closed by an exit. Trying it by hand showed that `sys.exit` in a handler still passed, because the server
closes the socket on its way out. So the sandbox now notes which task hung up, and answers once that task has exited or has waited for something.
An ordinary server does one or the other at once, and its answers still took about 10 ms in all. A server that computes straight after it hangs up delays the end of its answer, by about a second at most.
A server that hangs up half way and lives on cannot be told from one that has finished.

## A guest that exits at every wake

A checkpoint can catch a guest that is about to exit. Each request then cost a wake, a request id and a rollback, for ever.

- **Go back a checkpoint, or boot the command afresh on the same files.** Users might like either. But promise 1, "no silent rollback", allows the runtime to do neither by itself. (A user can now ask for [a reboot](reboot.md).)
- **Back off after some crashes in a row.** That also punishes a sound actor whose client repeats a fatal request.
- **Find out whether the guest or the request is at fault.** We chose this. After three exits, the guest runs for a second with its requests held back. If it dies even so, it is left
  asleep for 1 s, then 2, and up to 30, and a `GET` of the actor says why. If it lives, it is not tested like that again until it has exited 7 times, and then 15.

With this change, a guest that dies at every wake used up three request ids, and was woken five more times in the next 12 s. A sound guest took 70 fatal requests in 9.7 s.
The count of exits is in the actor's record, so it holds on every node.

## The list of what was lost

The actor's record kept the last 1,024 ranges of lost requests, and every request rewrites the record. The ledger in the checkpoint knows of each undone request. But to read it,
a `GET` would have to fetch from the store, and the ledger lacks the latest crash. So every 32 ranges move to a key of their own, in the step that abandons the
incarnation. After 1,100 crashes the record is under 256 bytes. Only a `GET` of such an actor makes a second read.
