# NEW-775. Ordinary files were misread

## How it showed

A secret from a file with a byte order mark reached the server with that mark. The archive of `docker save` became a template whose root held the blobs.
Of an index with amd64/v4 first, that variant was taken, though a guest has no AVX-512. One cut answer ended a pull, with advice to log in. An ACL was imported, and not enforced.

## Cause

Each input was taken for the simplest thing that it could be.

## Fix

- The values of secrets, tokens, certificates and their keys are read through `support/textfile`.
- We first did that for the join secret too, which would have locked a cluster that was founded with a mark out of its store.
  Its bytes stay as they are. Each reader warns of a mark, and a new cluster's secret or a changed one may have none.
- A folder or a tar whose names are all those of a saved image is imported as one. Such a tar is first copied to a temporary file, since its manifest may come last and it may be a pipe.
- The lowest variant is taken, and v4 never.
- A cut answer is asked for five times. Our first version failed its test: the library remembers the half of a configuration that it got, so each try now begins with the manifest.
- An ACL that denies anything that the mode allows is refused, by the command and by the node.

## Test

    go test ./internal/template/rootfs
    go test ./cmd/torpor -run 'HoweverItWasSaved|TestAJoinSecretKeepsItsMark'

## Cost

A cut layer is downloaded again from its start.
