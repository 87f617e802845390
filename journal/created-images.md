# Images in, and an image out

2027-01-10. Status: in use.

`template create --image` stored each image whole: 122 MiB for each further one, where a build stored 3. Its layers now go through the build cache.
A second image with a common layer of 30 MiB then took under 1 MiB. `make release` also writes an image of Torpor itself.

    sudo make test TESTS='-run "ShareLayersToo|AReleaseInstalls" ./test/templates ./test/release'

## Sharing layers

| option | verdict |
|---|---|
| Have `create` call the builder for all of it | A built template always has the guest agent, and `--copy` and the image's user follow other rules there. |
| Find equal pages in the store | Another ext4 puts the same files in other blocks, and it would cross tenants. |
| **Cache the layers as a build does, and send only what goes over them** | Chosen. That last tar removes the guest agent unless it was asked for. |

It costs three things. Each layer boots the guest agent once, and needs 8 MB of the disk for it. The layers outlast the template, until the cache is trimmed.
And an image that names a user, or gets a `--copy`, is still downloaded to resolve those, so its new layers are downloaded twice.

## Torpor's own image

| question | choice |
|---|---|
| The lower layer | Debian's essential packages, from `mmdebstrap`, as for the guests. A node runs `mke2fs`, `resize2fs` and `ip`, so an image of only our files would not do. |
| The first process | `tini`, since `torpor up` reaps only its own children. |
| The test's runtime | `umoci` and `runc`. They read the layout with no code of ours, and need no daemon, storage driver or network. Podman and Docker were not tried. |
| A Helm chart | None, since it could not be tested on a real Kubernetes. |

My guess was that a node would need changes for a container's view of the cgroups. It needed none, on a host with cgroups of version 1.
