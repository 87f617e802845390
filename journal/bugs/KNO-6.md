# KNO-6. A tenant that only registered actors got a lone node killed

## How it showed

After 659,000 actors, a node of 640 MiB was killed by the kernel.

## Cause

A lone node has the registry's index in its own heap, and nothing refused a creation. Creations in bulk did not even ask whether the registry was full.

## Fix

Once its live heap passes two fifths of `--node-memory`, and at least 256 MiB, such a node refuses whatever a full registry refuses. Creations in bulk ask too. Deletions and requests go on.

## Test

`go test ./test -run TestRegisteringActorsDoesNotKillALoneNode`

## Cost

A lone node whose heap is that large for another reason refuses creations too, until the next collection finds it smaller.

## Review

A second engineer found that the refusal could outlast its cause, and could have another cause. Both are mended under [NEW-81](NEW-81.md), so a large heap no longer stops a small registry.
A lone node with 2,000,000 actors was not run.
