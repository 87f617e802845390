# The CRIU prototype

The path not taken: [../sandbox.md](../sandbox.md) has its figures and why it lost. It is kept as a record,
and is neither built nor tested.

- `cr/` runs an actor in Linux namespaces, and cycles it through Debian's CRIU 3.17.1: stock, with stock lazy
  pages, or with a userfaultfd pager of ours (`pager.go`). It expects a hand-made root, with `app/` in it,
  under the folder that the top of `cr/main.go` names.
- `shim/` lets that CRIU run on a new kernel: `gcc -O2 -shared -fPIC -o shim/shim.so shim/shim.c`.
- `app/` holds the guests.
