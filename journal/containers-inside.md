# Podman and Docker inside an actor

2027-01-08. Status: a record. [Privileged guests](privileged.md) have since made Compose work.

Projects with Compose or test containers want to run containers in an actor. Podman 4.3 runs and builds them with no change of ours, as an ordinary user and with `--network host`. Docker 20.10 runs them in a user namespace.
Both kept their containers through a pause that dropped every cache. What stops Compose is the network: a container with one of its own has no way out, and finds no other by name.
There is no script. With a template that has `podman` and `uidmap`, and an image `busy`:

    torpor actor exec ID -u user -- podman run --rm --network host busy echo hi

## What was tried

The image was a static BusyBox, from `podman import`. No registry was used, and Compose itself was not run.

| attempt | result |
|---|---|
| Podman as root | `mknod /dev/null: Operation not permitted` |
| Podman as a user, `--network host` | `run`, `run -d`, `run -t`, `exec` and `build` work. It chose the storage driver `vfs`, which copies each layer |
| Podman as a user, `--network none` | There is no `ping_group_range`. With `default_sysctls=[]` in `containers.conf` it works, with `-v` and `--user` too |
| Podman as a user, with its default network or `-p` | slirp4netns says `cannot set device up: Operation not supported` |
| `dockerd` under `unshare -Um`, with cgroup v1 mounted by hand, `--iptables=false --bridge=none --storage-driver=vfs` | `--network none` works. `--network host` may not enter the first network namespace |
| `dockerd` under `unshare -Umn`, with its bridge | `network create` works, and containers reach each other by address. Their names do not resolve, and nothing leads out of that namespace |

We had thought that containers needed `CAP_SYS_ADMIN` in the guest's first namespace. That was wrong: in a user namespace, gVisor mounts tmpfs, overlays and cgroups, and makes bridges.

## What stops the rest

- **A way out of a network namespace.** slirp4netns would give one with no privilege. gVisor refuses its `SIOCSIFFLAGS`, and has none of the old ioctls that set an address, a mask, an MTU or a route. That is the next patch to try.
- **Docker's names and published ports** rest on NAT rules. `iptables-nft`, which is Debian's default, gets `Protocol not supported`. The legacy table can be listed in a namespace of one's own, and was not tried further.
- **`CAP_NET_ADMIN` in the first namespace** would let Docker route by itself. We did not give it: it opens more of the sentry to every guest, and would let one take down the link on which the node reaches it.
