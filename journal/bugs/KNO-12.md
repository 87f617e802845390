# KNO-12. The scenario `ladder` failed by chance

## How it showed

Two runs of five ended with `torpor_rung_wakes_total{rung="compressed"} was never seen above zero`. No promise was broken.

## Cause

The node is right to skip that rung. It compresses a guest only if the guest's memory is whole, and its image fits in RAM beside it.
A node of the scenario has about 455 MiB for guests. The scenario took its guests to hold about 165 MiB, but after an audit a guest's heap has doubled,
and we measured 300 MiB. One such guest needs no lowering, and two leave no room for an image. The load also drops guests all the time, so few are whole.

More RAM did not help: with 1,280 MiB, and with 1,536 MiB and more ballast, a run had 4 such wakes, where it had 1.
Nor did two of the usual actors on each node, which were too large to be there together.

## Fix

The faults, their load and the demands for the other rungs are as they were. Then the load changes to two new actors on each node, which get requests in turn (`Canary.PlayPairs`).
The node still decides by itself to compress them, and the scenario still demands a wake from that rung within the same 90 s.
At a machine's load of 150, every node had such wakes, 10 in all, within 30 s.

## Test

    go test ./test/faults -run 'TestScenarios/^ladder$' -count 5

## Cost

None to the product.

## Review

A second engineer compared the scenario with the old one, and ran it once on a busy machine, where it passed. The faults, the seed, the 90 s and the four demands are the same,
and the pairs are audited and recorded like any other actor. One thing is less strict: the wake from the compressed rung need no longer come from the usual load, and may come after the faults have ended.
The old scenario accepted a late one too, and its load was not sure to bring one about, so the change is accepted. The figures above suggest that few faults meet a compressed guest, before the change or after it.

## The pairs were not small

2027-01-08. `ladder` failed so again, in 3 of 9 runs at loads of 200 to 600. A new guest is as large as an old one, 280 to 330 MiB, since to fill its ballast leaves as much garbage.
The nodes' metrics showed each guest that had been compressed being parked as soon as the other woke, and a guest that has been parked is no longer whole. So the wake still came by chance.

The pairs now have a template of their own, with 80 MiB of ballast in place of 128. The template with no ballast now has their limit on memory too. Six runs of six then passed, at once on one machine. Five had several such wakes within a minute.
We did not measure the guests at 2e0e3233. Their program is the same.
