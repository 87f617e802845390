# A data key that outlasts the join secret

2027-01-05. Status: in use.

Every pack was encrypted under a key derived from the join secret, so a secret that had leaked could never be replaced.
The key is now random, and the store holds it wrapped under the secret. `torpor secret change` rewrites that one object.
The hard parts were to make exactly one key in a store that has no compare-and-swap, and to really remove the old wrapping.

    go test ./internal/storage/datakey
    go test ./test -run Secret

The options below were weighed, and only the bold ones were built. Nothing here was a question of speed.

## Where the wrapped key is

| option | |
|---|---|
| in the registry | A lost registry would take all data with it. |
| in a file beside the secret | It is one more thing to copy to each machine, and to lose. |
| in every pack's header | A change of secret would rewrite every pack. |
| **in one small object in the store** | The store and the secret are enough to read all data. The object is repaired as any pack is. |

Losing that object would now lose all the data, and it has only the copies that any pack has. So each node reads it once a minute, and puts it back if it is gone.

## Making exactly one key

| option | |
|---|---|
| put it under a fixed name, and read it back | Copies of one name have no order. Two nodes can each read back their own. |
| agree on the wrapped key in the registry, and then copy it to the store | This is the simplest. But the registry's log would keep a wrapping that the old secret opens, and we cannot erase a log. |
| each node puts its key, the registry picks one, and the losers are deleted | Two clusters that were given one store by mistake would delete each other's key. A loser that was left behind would look like the key once the registry was lost. |
| **each node puts a proposal, which is another kind of object; the registry picks one by name; and the winner is put again as the key** | No node ever deletes a key, and the registry never holds one. |

A key is made only in a store that has no pack and no object but proposals. The registry has no say in that, so an empty or old one cannot cause a second key.
Two clusters that meet on a new store at one moment can each store a key. Each looks again before it uses its own, so at most one of them starts.
If both keys were stored, neither cluster starts again until someone removes the other's object. We chose that over any rule that deletes a key.

## Removing the old wrapping

A store server's deletion only appends a mark, and the bytes stay in the volume's file. And `Delete` passes over servers that are down,
so repair would have brought the old wrapping back from one of those. A change of secret therefore needs every server, vacuums the volume on each,
and checks that it did. The test searches the servers' files for the old bytes.

## Why the cluster stops

Certificates come from the secret too. For a rolling change, every process, etcd and SeaweedFS included, would have to trust two authorities for a while,
and be restarted twice. A change of secret is rare, and a stop costs no data, so we did not build that.

## What it does not do

A change of secret does not replace the data key, which would mean rewriting every pack. Whoever had the old secret and could reach the store may have read the key already.
Tokens are signed with a key from the secret, on purpose: whoever had the old secret could make any token, so all of them must end with it.
