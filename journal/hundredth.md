# A hundredth of the brief, at the real size

2027-01-10. Status: the benchmark is in use, and has not yet run on real machines.

Real sizes and real ratios had never met. `torpor bench full-count` now also plays a hundredth of the brief, with actors of 1.4 GB.

    bin/torpor bench full-count size --hundredth --plan build/plan --cores 4 --disk 24GiB
    sudo unshare --net --mount journal/hundredth/rehearse.sh DIR      # every step on one machine, at a tiny size

## The question

This was written before the run. [The full count](full-count.md) had actors of 7.4 MiB, and [the real size](where-the-time-goes.md) had 12 actors on idle machines.

**With 27 actors of 1.4 GB for each worker, and a store that is not in RAM, is the p99 under 500 ms, overall and for `remote`?
Does that hold for the bystanders of a storm and of each fault? If not, in which stage, on which rung and in which kind of actor does the time go?**

One machine cannot answer it. Three copies of 592 such actors take about 630 GiB, and a wake's bytes must cross real disks and links.
The machines that we can borrow have 24 GiB of free disk each, so the disks decide the smallest cluster.

A rehearsal on 13 machines comes first, with three servers that each have their full share. One machine cannot show a power loss,
nor how fast the disks fill and the links carry when a worker has 37 actors of this size.

The rehearsal missed the target by far, and left one more question for the run: how much of the time is the wakes' own, and how much comes of having one worker on each node?
So after the planned loads, the same cluster plays the steady traffic once more, with other flags for its nodes.
