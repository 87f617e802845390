# INP-1. `--rootfs` refused compressed tars that `tar` reads

## How it showed

A model that tried inputs from reports about like systems found it. They were the output of `pzstd`, a gzip with zeros after its end, and an xz with the filter for x86.

## Cause

A skippable frame was not recognised as zstd. Go's gzip and bzip2 take trailing bytes for damage. The library for xz had no filters.

## Fix

The one function that decompresses root file systems, layers and `ADD`'s sources knows skippable frames, and ignores what follows a whole gzip or bzip2. A tar that lacks its end is still refused.
xz is read by `github.com/mikelolasagasti/xz`, which has all filters but those for ARM64 and RISC-V. A window above 512 MiB is refused, and the error says so.

## Test

    go test ./internal/template/rootfs -run TestEachFormOfACompressedTarIsRead

## Cost

One more module. The older one for xz remains for the tests, which need an encoder.
