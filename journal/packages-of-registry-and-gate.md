# Splitting the registry's client, and giving the gate a package

2027-01-10. Status: in use.

A review of the design found seven jobs in the one package `registry`, and no type for the gate that the docs name. It also listed some code to delete.
This entry says what moved, what did not, and why. Nothing here changes behaviour, so nothing was timed.

    go test ./internal/registry/... ./internal/node ./internal/router

## The registry

A throwaway program used the compiler's type information. Given a plan of files for each package, it listed every name that a lower package would need from a higher one.
It then moved the declarations, and exported and qualified just the names that crossed.

| package | lines, without tests | holds |
|---|---|---|
| `registry`, before | 15,053 | everything |
| `registry/schema` | 386 | every key's prefix, and which keys last |
| `registry/kv` | 3,184 | the pool, batches, checks of a replaced registry, the catalog's mark and its copy of the keys |
| `registry/storelist` | 795 | store servers, their enrolment, retirement and upkeep |
| `registry`, after | 11,083 | the rest |

**The review's other packages have cycles,** which no move can break.

| planned | needs from the rest | and the rest needs from it |
|---|---|---|
| templates | pins, notes of garbage, the creation of an actor and its timers, for imports | a fork's step writes a template |
| tenants | templates, to add up and to delete a tenant's | each creation checks a quota, and each step writes events |
| tokens, secrets | tenants' counters, and an actor's record | a deletion ends a token's life, and each call's write is conditional on that |
| E2B's index | an actor's creation, its steps and its set of timers | a deletion drops a workspace, and a fork makes one |
| nodes and leases | the lengths of the node's log, and its revisions | a read of a record tells the session of a lapse |

Each cycle is one transaction that spans two subjects. To break one, the lower subject must take the higher one's operations as a value. That is a redesign.

**A wrong guess:** the review put the catalog's mark in a package of its own. But each batch reads the mark, and each transaction is conditional on it, so it is part of the connection.

**The price.** A transaction now reads `kv.When(kv.Absent(schema.RecordKey(id)))`, and about 80 lines had to be wrapped.
`Registry` embeds `kv.Client`, so any holder of one could run a transaction. Only `kv`'s package comment forbids that.
`kv/probes.go` has three calls that only tests make, since tests in `registry` used to reach into the pool.

The table of prefixes that the review asked for was there already, in `key_fates_test.go`. It now reads `schema` too.

## The gate

`node/gate` has the four waits, in their order, with the nine fields of `incarnation` that only they used.
It asks the actor's goroutine over the same three channels as before, and asks the incarnation through an interface of three methods.

`localActor` has 211 methods in 50 files, both before and after. The review counted 189, and hoped that this move would lower that.
But the waits were methods of `incarnation`, which now has 46 in place of 51. Their other sides mark the record, which only the actor's goroutine may do.

`node/exchange` is no plain move. An exchange reads and writes the incarnation's fields under `Node.mu`, and the actor's view reads each exchange's under the same lock.
It needs a lock of its own first.

## What was to be deleted

Only the header `Torpor-Attempt` could go, and it had gone already.

| code | why it stays |
|---|---|
| Clearing etcd's alarm of no space | The release of format 3 ran etcd with a quota of 16 GiB, and the alarm is stored. Such a registry would refuse every write for good. |
| `server/format.go` and `ErrOldFormat` | They are the only refusal of a registry from before the catalog. Without them a member takes such a disk for an old one, and deletes it. |
| `pack.CheckRoot` | Without it a checkpoint of format 1 passes for a damaged one, whose packs may be deleted. Promise 197 says that it is left untouched. |
| A peer with no version | It is six lines. They make any 404 with no version count as a call that was not delivered, which is safe to send elsewhere. |
