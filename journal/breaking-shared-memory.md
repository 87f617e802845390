# Trying to break the memory that forks share

2027-01-10. Status: a record.

A model that had not written [shared-memory](shared-memory.md) read it, and tried it. **We found no wrong byte that comes from a loan, so the feature stays.**
The trials did find three older faults of gVisor, which need no loan. Patches 0641 to 0643 mend them.

    sudo go test ./internal/sandbox/gvisor -run 'OwnProtection|RobustMutex|IODestroy'

All ran on 3 cores of a shared machine, beside a whole run of the suite. The drivers are [sandbox_test.go.txt](breaking-shared-memory/sandbox_test.go.txt),
which goes in `internal/sandbox/gvisor`, and [cluster_test.go.txt](breaking-shared-memory/cluster_test.go.txt), which goes in `test`. They are not in the suite, since they need a C compiler and a JVM.

## Reading

We read patch 0640 against each path in `mm` that changes a private page or maps one.

- The sentry writes only inside `withInternalMappings` and its twin for vectors, with `activeMu` held to the end. Borrowing needs that lock for writing. systrap has no I/O through the address space.
- A copy on write removes the old mapping before it drops its reference. So nobody can own a page alone while another process still maps the loan's copy.
- A freed page is dropped or loaded before it is used again, and both end its loan. A lowered page has been present, and so is never lent.
- Only device proxies pin pages. `Forget` is used for the vDSO's page alone, which is not private.
- A leaf is checked against its branch, so two branches with one place in a common pack have the same pages. A rewind keeps the actor's packs its own.

## What held

[guest.c](breaking-shared-memory/guest.c) has three processes of 64 MiB, of which two share half by `fork`. Each has three threads that write and one that reads, and forks again now and then.
They write in 22 ways, among them AIO, signal frames, `vfork`, a child's id, robust mutexes, patched system calls, `mremap`, `brk`'s pages and `/proc/self/mem`. Every byte is compared.

| trial | size | shared |
|---|---|---|
| A loan that comes at a random moment, with compression, parking and unloading, watched and unwatched | 57 guests | a median of 47 MiB was still lent at the end |
| Two tenants on two nodes: forks of forks whose source is deleted, rewinds, moves, exports and imports | 119 steps | up to 641 MiB, and none in 4 steps |
| The same on one node of 1,700 MiB, with `--hurry`, `--cold-after 2s` and a checkpoint each second | 139 steps | up to 352 MiB, and none in 35 steps |
| A killed node, and then a backup of borrowers and its restore | 3 forks | 160 MiB before and after each |
| Damaged packs: the file is not made, a request that needs a lost page gets 502, and the others are right | 3 forks | none |
| [Node, a JVM, Python's `multiprocessing` and gcc](breaking-shared-memory/real.py), against the answers of the source | 6 forks, 24 requests | 286 MiB |

After each, `torpor_shared_memory_bytes` fell to 0. After the histories, no node had a descriptor of a sealed file.

## What broke

Each first looked like a fault of the loan, and each also happens in a guest that has only booted.

| fault | cause | patch |
|---|---|---|
| After a `fork`, a debugger's write to a read-only page made each store to its neighbours fault for ever. A store to a neighbour made the read-only page writable. | Pmas that need copying merge across vmas, and the copy took one vma's permissions for all of it. | 0641 |
| The waiter of a robust mutex slept for ever, if the dead owner's id had bit 7 set. A join could return before the mutex was marked. | gVisor tested the futex's value for `FUTEX_PRIVATE_FLAG`. | 0642 |
| `io_setup` failed with `EINVAL` beside another thread's `io_destroy`. | The ring was unmapped before its address was free as an id. | 0643 |

**Forks that are made one call at a time share nothing,** if their source runs in between. Our first trial of real programs did that, and passed with no page borrowed. docs/forks.md now says so.

**A guest whose tenant its node has not heard of joins the admins' family.** A node reads all tenants before it serves, so that takes a tenant that is moments old, or `--adopt`.
It also needs a common origin, such as a template that is shared with `--pages`, and only that origin's pages are shared. We saw this by reading, and did not mend it.
To be exact would put a read of the registry in the wake. SECURITY.md says so.

## The tests

The change altered the rig of the sandbox tests, their guest, and how bugs are planted. It only added to them, and each is as strict as before.

`TestANodeHoldsCommonMemoryOnceForEachOwner` had two races, which we found by reading. It woke an actor whose tenant the node might not know yet, and it hinted only the actor that could have been loaded while alone.
It now waits for the tenant, and hints both. In ten runs, the sandbox tests were well within their limits: 14.6 MiB lent against 12, and 1,172 faults against 4,000.

## Not tried

- Whether an actor that shares nothing got slower: the machine was too busy for times. By reading, a fault costs a few more loads from memory.
  An actor with kin on its node also reads all its index's leaves once in a wake, before its first guess of 16 MiB, even if it has inherited little.
- rseq, `splice` and `sendfile`, a cold tier in a bucket, and a process with over 20,000 borrowed runs.
