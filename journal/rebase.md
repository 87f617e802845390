# Moving an actor to another template

2027-01-10. Status: in use.

An actor kept its first template for life, and so its packages and its guest agent. The only way to a newer one was a new actor, with other URLs and tokens, and 31 s to pipe 125 MiB across.
A rebase is a reboot whose checkpoint has another template's disk, some paths of the old one, and the old ledger. It gives nothing up until a copy of that has booted.

    sudo make test TESTS='-run Rebase ./test/backup ./test/cold'

The options were judged by reading. Only the chosen ones were built.

## Keeping requests out meanwhile

| option | why not |
|---|---|
| Kill the guest, as a reboot does, and build from its files | A failed trial has then cost the memory. |
| Build from an export while the actor runs, and commit if nothing has changed | A busy actor never gets there, and nor does one that works in the background. |
| The router pauses it, and then asks for the rebase | A waiting request wakes it in between. |
| **The node saves and releases it, and at once begins a halted incarnation** | Chosen. An actor that has a reboot already counts as leaving, so the first half is a pause for free. The second incarnation has no work, so any failure is an abandon that loses nothing. |

## Where the new files live

| option | verdict |
|---|---|
| A private template for each actor, as an import has | It reuses more. But each actor would have its own mount of the template, share no cached files, and keep its first copy of the kept paths for life. |
| **The actor's own checkpoint, over the new template's packs** | Chosen. It is a rewind's save with another filling. The actor is then like any other of that template. |

## The way back

A record's fallbacks must have the head's sandbox build and template, and the next few saves push them out. A snapshot has its own spec and its own pin, and backups, the cold tier and quotas know it already.
It is made in the commit's own transaction. Made before, a crash would leave it behind, and a repeat would find its name taken by an older state.

A rewind to it must change the template back, since the spec and the shared files go by that. If the old template has been deleted, the snapshot is the template.

## Uids

An actor's uid ends as its template's does. One index therefore finds both an actor by its uid and a template's users, and seven transactions are conditional on that key.

| option | verdict |
|---|---|
| A new uid | Packs, pins, tokens and `Torpor-Uid` all name the old one. |
| Leave the key, and so keep the old template for the actor's life | The point of a security update is to be rid of it. |
| **Mark the key's value, and add a key under the new template** | Chosen. etcd can compare every value in a range, so a deletion is conditional on all users being marked. |

## Times

One node with three cores of a busy machine, from the command line's start to its end, with the trial and the real boot of a guest agent:

| kept | seconds |
|---|---|
| an empty folder, of an actor that is awake (1 run) | 0.10 |
| 125 MiB of random bytes in 4,000 files, of one that sleeps (3 runs) | 2.9, 3.4 and 3.3 |

## Not done

`torpor verify` makes no rebases, as it makes no reboots. The timeline and webhooks call one a reboot. The kept paths are stored again, though the snapshot has the same bytes.
