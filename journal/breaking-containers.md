# Trying to break privileged guests

2027-01-10. Status: a record.

A tester who had not written [the limit `privileged`](privileged.md) used it from its documents, on clusters of one and two nodes.
Docker held everywhere. A mounted bucket lost data, and a guest could boot by a stale copy of its tenant: both are fixed. A read from a bucket takes 10 s, which is open.

    make test TESTS=./test/containers

## What broke

| bug | state |
|---|---|
| [PRV-1](bugs/PRV-1.md): a boot just after a tenant was allowed stayed unprivileged. That could also fail a test by chance. | fixed |
| [PRV-2](bugs/PRV-2.md): a file that an exit closed never reached its bucket. | fixed |
| The example's `up.sh` waited for ever if `dockerd` had failed, as it does under an older guest agent. | It now prints the log and fails. |
| PRV-3: a read of a file through `s3fs` takes 10.0 to 10.2 s. One repeated read did not. | open |

PRV-3 is a circle. `s3fs` syncs a scratch file, so its next outbound bytes wait for a checkpoint. The save waits for the FUSE call, for 5 s in the stop and 5 s in the freeze, and that call waits for those bytes.
With `-o tmpdir=/dev/shm`, two reads took 40 ms. We first blamed the bucket's server, which answered the host in 15 ms.
A fix could have a save that outbound bytes wait for skip both waits. Or a sync of a deleted file could stop counting, which would change a promise.

## What held

Each is one run by hand, with the example's app and database.

| trial | result |
|---|---|
| 35 pauses, a third of which dropped every cache, and a save every 2 s, while two loops made and removed networks and containers | 16 rounds, all right, and no rollback |
| a snapshot and a rewind; a backup and its restore; the cold tier | The rows were right, and new containers started. |
| an import for a tenant, `--adopt`, and a restore of a withdrawn tenant's actor | The app served, and no container started. An adopted actor had the privilege back once its tenant was allowed. |
| another tenant's token; a fork and a snapshot after a withdrawal, by either API | 403 |
| an E2B build on a privileged template | Its step could not mount. It made a template only once the tenant was allowed, whose sandbox ran Compose through a pause. |
| an egress header from a container, on the default bridge, a network of Compose's and the host's | The server got the secret. |
| a health check every 2 s in an E2B sandbox, for 80 s | It ran on time, at 12% of a core. The sandbox was saved every 10 s, so it had no lull. |
| 10 pauses while `s3fs` copied and compared 30 MB | 4 rounds, all right |
| layers with whiteouts and an opaque folder; a container's own deletions after a withdrawal and a reboot | The files were right. |
| a warm template and an actor of format 9 | The actor was privileged only after a reboot. Docker ran once the cgroups were mounted by hand. |

So promises 760 to 763 held, but for PRV-1. The fence was only read: it is the node's, and no privilege touches it. We did not try a node that is short of RAM, or a client's record under faults.

## Changed tests

| test | verdict |
|---|---|
| `TestReach/nothing_but_TCP`, unprivileged | It is as strict as before. |
| the same, privileged | It was weaker: of four kinds of raw socket, three were neither refused nor used. It now sends on each. A packet socket opens, and refuses to send. |
| `TestSecrets`, and the attacks' set-up | They only gained cases. |

The two tests of Docker wait for a container's own answer before each first request, so the early proxy cannot fail them. The listing of the network that one compares was the same through five pauses.
