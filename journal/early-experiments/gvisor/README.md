# Prototype: a gVisor actor whose memory and root file system are paged from a store

This is the prototype that Torpor grew from. [The journal](../../early-experiments.md) has its figures. It is kept as a record,
in a Go module of its own, and `make` neither builds nor tests it.

Needs root, Linux with FUSE, loop and TUN, and go, gcc, patch, e2fsprogs and mmdebstrap. Tried on kernel 7.3 only.

    ./build.sh bin && mkdir vol objects
    mmdebstrap --variant=apt --include=python3,nodejs,git,procps,ca-certificates bookworm vol/root
    ./mktemplate.sh vol template.img
    bin/stored -dir objects & sleep 1; bin/driver -import template.img
    unshare -m bin/driver -cycles 100 -heap 400 -read 20480 -same 90 -live 5 -setup actor/checks.py -each 'out = check(n)'

- Start at `cmd/driver/worker.go`: `resume` and `checkpoint` are the whole protocol. `bin/driver -h` lists the experiments.
- `sandbox` drives runsc, `pager` serves memory, `volume`, `imagefs` and `image` serve files, `extent` maps blocks to packs, `store` is a stand-in.
- `patches/` apply in order to the gVisor module in `go.mod`: external pager, a TCP state leak, a root given at restore, early seccomp compilation,
  files deleted while in use, timestamps that survive a save, and a faster stat. gVisor's own tests have not been run on them.
- Files are cut inside the pager's save call, while the sentry is stopped and flushed. `-torn-cut` shows what happens otherwise.
- Mixed CPUs: start actors with `-cpu-features` (see `runsc cpu-features`), and **leave out every avx512 name**: gVisor silently corrupts those
  registers between Intel and AMD. This list worked both ways: `fpu,tsc,cx8,cmov,clflush,mmx,fxsr,sse,sse2,syscall,nx,rdtscp,lm,pni,pclmulqdq,ssse3,fma,cx16,sse4_1,sse4_2,movbe,popcnt,aes,xsave,osxsave,avx,f16c,rdrand,lahf_lm,abm,bmi1,avx2,bmi2,adx,xsaveopt`
- Never start two actors from one memory checkpoint: they share the state of OpenSSL's, Node's and Python's random generators.
- Known gaps: no O_TMPFILE, no xattrs on symlinks; sockets and FIFOs live in the memory checkpoint, not on the volume; restoring a deleted
  folder that is still in use changes its parent's mtime; `--dcache` above about half the descriptor limit gives the actor EMFILE.
- Not built: durability, checksums (the host kernel parses the image), retries, pack compaction, limits, clean-up after errors, anything over 4 GiB.
