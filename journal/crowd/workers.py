"""Finds what the queue for workers alone adds to the crowd's requests, if wakes cost nothing and no actor moves.

Each row is a layout of four workers and a length of the first time slice. Later slices are 100 ms.
Requests come at random, 0.4 a second for each worker, and are spread evenly over the nodes. A real crowd is less even.
"""
import random

# These are the warm times of the TypeScript, Python and C++ tools in ms, on a quiet machine and on a slow one.
MACHINES = {
    "quiet": [[100, 13, 31, 107, 323, 1500, 16], [60, 14, 47, 102, 72, 800, 43], [43, 15, 39, 119, 130, 132]],
    "slow": [[213, 17, 43, 127, 450, 3500, 25], [120, 20, 60, 130, 100, 1500, 60], [90, 20, 50, 200, 200, 200]],
}
SLICE = 100
STEP = 5


class Request:
    def __init__(self, now, length):
        self.came = now
        self.length = length
        self.ran = 0
        self.slice_ends = 0


def added_times(tools, workers, first_slice, count=20_000):
    draw = random.Random(1)
    now = 0
    arrival = 0
    running = []
    waiting = []
    added = []
    while len(added) < count:
        if not running and not waiting:
            now = arrival
        while arrival <= now:
            waiting.append(Request(now, draw.choice(draw.choice(tools))))
            arrival += draw.expovariate(0.4 * workers / 1000)
        waiting.sort(key=lambda r: r.ran > 0)  # A request that has not begun goes first.
        over = [r for r in running if r.ran >= r.slice_ends]
        if waiting and over and len(running) == workers:
            longest = max(over, key=lambda r: r.ran)
            running.remove(longest)
            waiting.append(longest)
        while waiting and len(running) < workers:
            request = waiting.pop(0)
            request.slice_ends = request.ran + (SLICE if request.ran else first_slice)
            running.append(request)
        now += STEP
        for request in running:
            request.ran += STEP
        added += [now - r.came - r.ran for r in running if r.ran >= r.length]
        running = [r for r in running if r.ran < r.length]
    return sorted(added)


for machine, tools in MACHINES.items():
    for workers in 4, 2, 1:
        for first_slice in float("inf"), 1000, 100:
            added = added_times(tools, workers, first_slice)
            share = [sum(a > limit for a in added) / len(added) for limit in (150, 500)]
            print(f"{machine:5} {workers} workers a node, first slice {first_slice:4}: p99 {added[len(added) * 99 // 100]:5.0f} ms,",
                  f"{share[0]:.1%} over 150, {share[1]:.1%} over 500")
