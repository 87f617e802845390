# The figures of format 6

2027-01-09. Status: a record.

We measured the main workloads in turn with 2e0e3233, on a quiet machine. [docs/benchmarks.md](../docs/benchmarks.md) has the results.
The crowd of workspaces has a lower median and costs less processor time, but its tail is the same, and misses its target.

    . journal/final-figures/lib.sh && bench plain full --tiers store --wakes 100
