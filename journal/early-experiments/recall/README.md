# A better wake from packs

`recall.patch` applies to commit 9f51070, and the paths on this page are that commit's. The figures are in [the journal](../../early-experiments.md).

- The sentry reopens watched files at their first use, and starts with a larger table of descriptors. Files with several hard links, as pnpm makes, still reopen at once.
- The last 32 working sets are kept apart. Pages in two or more are streamed. After 16 misses, the rest of the best-matching ones is fetched, for memory and files.

The unit tests of `checkpoint`, `pager` and `ahead` pass, but for one that wants `testdata/version3.gob`. The whole suite has not been run.
What it reads ahead is not counted against `--node-memory`.
