# Where the time goes, at the largest size that we can borrow

2027-01-10. Status: a record.

The runs are not made yet.

    bin/torpor bench full-count size --plan build/plan --cores 6

## The questions

These were written before the runs. One machine cannot hold 55,000 actors' sandboxes, and has no links between its nodes.

1. At the full count, near the processors' limit: what share of the machines' time is computing, sending, disk and waiting, and why are the slowest requests and machines slow?
   The smallest cluster whose disks hold the count has 125 servers.
2. At the real size: what does a heavy wake cost when its packs are on three of eight machines, with real links between them? That run also rehearses the first.
