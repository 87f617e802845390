# A base for a day's work

2027-01-08. Status: in use.

A new user's first `pip install`, `make` or `ssh` failed in `base`, and its Node was 18. It now has those tools, Node 24 and pandas, and pip and apt keep no downloads.
Its archive grew from 116 MB to 234 MB, and the code interpreter's adds 93 MB. An actor still fetches only the files that it reads.

    make -B base && go test ./test/agent -run BaseHasTheTools

## The choices

- **Node** is conda-forge's, since Debian's is years old. A machine without `micromamba` gets Debian's, and a warning. Node 24 does not read the system's authorities unless it is told to, which would have broken egress headers.
  It also finds its libraries through `/proc`, which broke a benchmark's chroot.
- **pandas** is there because the first example of ComputeSDK imports it on `base`.
- **`/usr/local` belongs to `user`,** and pip may install outside a venv, since an agent's first try is a plain `pip install`. That account could `sudo` already.
- **The interpreter's packages are a second archive,** unpacked in the same run. A second `mmdebstrap` would repeat all the work, and to put them in `base` would slow every cluster's first actor.

## What it costs

Each figure is one run, at a load of 110 to 175 on 32 cores, so trust only the ratios. The three builds ran side by side, and the clusters had 8 of the cores.

| | before | now |
|---|---|---|
| `make base`: seconds, and processor-seconds | 226, 119 | 209, 159 |
| `make base` without `micromamba` | 226, 119 | 303, 202 |
| A cluster's first actor of `base`, on 1 and 4 nodes | 12.4 s, 13.6 s | 13.5 s, 14.7 s |
| A cluster's first actor of `code-interpreter-v1`, on 1 and 4 nodes | | 28.7 s, 30.5 s |

We expected the build to take twice as long. It does not, since Debian's npm, which it no longer installs, is hundreds of small packages. Wakes were not timed again.

## Caches

Download caches were 23% of the live bytes of coding agents' checkpoints.

| option | verdict |
|---|---|
| Put the caches in a tmpfs | That was the first guess. Memory is saved too, so nothing is gained |
| Leave their folders out of a checkpoint | A wake in the middle of an install would find files gone, which breaks the promise of an intact wake |
| Have the tools keep none | Chosen for pip and apt. A second venv downloads again |

npm's cache stays: `npx` runs programs from it, and npm has no switch to do without one. What this saves was not measured.
