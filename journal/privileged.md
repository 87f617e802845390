# Privileged guests, for Docker and mounted buckets

2027-01-10. Status: in use.

Docker, Compose and `s3fs` need three capabilities in the guest's first namespace, which [no guest had](containers-inside.md). The limit `privileged` gives them.
The node says at every start whether they count, and the sentry never saves that, so no checkpoint can carry them past a tenant's limit. The guest's first network is now saved, and cannot be cut from the node.

    make test TESTS=./test/containers

## Where the right is enforced

A capability lives in a process's credentials, and so in every checkpoint. There are many ways to get an actor: creation, forks, snapshots, rewinds, imports, restores, builds, E2B's calls and the adoption of a prefix.

| option | verdict |
|---|---|
| Check in each call of the API | It is needed for a good error. But the next new call would be a hole, and a withdrawal would bind nothing that exists. |
| Refuse to wake a privileged actor of a tenant that may have none | A withdrawal would lock the tenant out of its data, until a reboot had thrown its memory away. |
| Strip the capabilities from each process | Open files and overlays keep credentials of their own. It cannot be undone, since nobody knows which process had dropped them by itself. |
| Mark what the boot added, and ask one unsaved switch at each use | Chosen. One function of the node sets the switch, at each start and once a second for a guest that asks for it. |

The reverse, to add capabilities to processes that run, was designed and not built. It needs a pause that is safe on every rung, or a race with `clone`. So the limit counts from a boot.
That would have been a trap for `actor create --privileged` on the warm `base`, so such an actor boots its files, as one does whose template was warmed on another build.

An unprivileged guest has an empty mark. It pays one AND in a check of a capability, and one refused `mount` when its agent starts. The launcher's flags are unchanged.

## What the first prototype lacked

It had seven lines, gave every guest the capabilities, and ran Compose with Redis through sleeps.

| gap | mend |
|---|---|
| `ip link set eth0 down` cut the guest off. Any other change to `eth0` or `lo` vanished at the next restore. | Both are fixed, and no address or route may draw the node's traffic. |
| `iptables -I INPUT -j DROP` did the same. | No rule applies to the guest's own TCP connections with the node. |
| Docker's DNAT took a request straight to a container's stack. By reading, the sentry then cannot tell the node how much was read or whether a hang-up was a crash, and no restore ends the connection. | The same exemption sends it to Docker's proxy, which is an ordinary server. That costs a copy of each byte. |
| An inner stack's connections all survive a restore, since none used to lead out. A container that waited for an outside answer would wait for ever. | A save marks those that the first stack masquerades, and the restore resets them. |
| `docker run --privileged` and `--cap-add` failed with "unable to apply caps". Libraries of test containers start their reaper so. | The sets are filled, and the same mark keeps all but three capabilities from counting. To give them all would have let a guest raise its hard limits. |

## What it costs

An unprivileged guest, on the same commit with and without the two patches, in turn, on 2 cores of a busy machine. Its capabilities were the same.

| | without | with |
|---|---|---|
| `stat`, in µs | 9.5, 6.7, 7.0 | 8.3, 6.8, 7.5 |
| a run of `/bin/true`, in ms | 2.6, 2.2, 1.8 | 2.4, 2.0, 2.3 |
| a wake from the store, the median of 15, in ms | 30, 30, 26 | 53, 30, 27 |

The one slow median was not explained. The example's actor, with Docker, PostgreSQL and the app, answered 1.0 s after a pause that dropped every cache, and its fork after 1.5 s. Each is one run.
Its root file system has 500 MiB, and takes about a minute to make.

## Wrong guesses

- We expected the attacks to pass as they were. One took any raw socket for a fault. A privileged guest now sends on one, and nothing may get out.
- Another waited for ever for the store to shrink, with or without the privilege. The store keeps each sandbox build in `bin/`, and ours had several.
- Our first mask went by the capability alone. That also hit the sentry's own credentials, in every guest.
- Docker warns that it cannot set `trusted.overlay.opaque`, so we expected images with deleted folders to break. An image with such a layer loaded and showed the right files.
- The example first had `dockerd` as its command, and the app's port as its template's. The template's check waits for that port, and Docker's proxy opens it before the app listens. So a script starts it all, and waits.

## What is left

- No image was pulled, and no library of test containers was run with this design. Only Docker 20.10 was tried.
- A layer with device files fails, since a volume takes none. Containers' own limits are accepted and not enforced.
- A guest that has lost the privilege keeps its mounts and raw sockets until a reboot.
