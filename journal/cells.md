# Cells

2027-01-10. Status: in use. It has run only on one machine.

One registry gives out at about twice the first target, and the next target is ten times that: 400,000 active actors, and 6,000 wakes a second.
So we run several clusters, place whole tenants, and put a front that stores nothing before them. No protocol changed.
Three cells of one core each served 3.0 times what one did, and a frozen one did not move the others' p99 by more than the noise. The front costs 0.5 ms of processor for a wake.

    sudo make fleet FLEET="cells=3 nodes=4" && sudo journal/cells/run.sh
    bin/torpor sim cells --node-memory 16GiB

## The problem

By arithmetic, 6,000 wakes a second make about 13,000 writes a second, and a registry takes 6,000 to 8,000. In the simulator, ten cells make 10,000 to 19,000 transactions a second between them.
Shards of the registry would have forks, pins and garbage cross them. Nothing crosses from one tenant to another, so the tenant is the unit.

## Choices

The options that lost here were reasoned about, and not built.

| question | chosen | not chosen, and why |
|---|---|---|
| What names a token's cell? | Its tenant's id, which is in the token and is never used again. An old list can then lack it, but never be wrong. | The tenant's name, which is in two cells during a move. A hash of the name, with which nobody can choose a cell or add one. |
| How does a front learn of tenants? | It keeps each cell's whole list, and has them read again for a tenant that it does not know. | A question to every cell for each unknown name. Anybody can make names up, and each would cost every registry a read. |
| What about admins' lists and shared templates? | They are refused unless they name a cell. | Sending them to all. The front would need every admin's token, and a change that reached some cells would have no true answer. |
| How does an admin name a cell? | `TOKEN@CELL`, which every client can send unchanged. | A path such as `/cells/b/v1/`. A cell drops a guest's redirect into the API, but would not know that path, and a client would follow it with its token. |
| How do calls travel inwards? | One connection to a cell for each of a client's. | A pool. Go's sends a `GET` again when a kept connection breaks. With it in place, the test of that fails. |
| How do two fronts avoid making one tenant twice? | Each asks the other cells before and after, and deletes its own if it then sees another. | A lock, which needs shared state. |

The estimate was 700 lines, and the package has 1,040. What the estimate missed:

- **A preview could have leaked a token.** A cell hands its guest each credential that it does not know, and it does not know another cell's tokens. The front drops those that name a tenant. It cannot recognise an admin's.
- **Errors need E2B's forms.** The SDK takes a command's 429 or 503 for a sandbox that is not found.
- **An upload's link is sealed,** so the front adds the cell's name to it. A signed URL that names no sandbox cannot be routed at all.
- **The standard proxy needs help.** It loses a request's trailer, cleans the query, drops bytes that follow an upgrade's request, and passes a reset on as a clean close.
  It also held back an early refusal with no body until the upload had ended, which a test found.

## Three cells against one

`run.sh` had four cores of a virtual machine whose load was 50 to 140. Each cell had one core for its 4 nodes, 3 members, 3 store servers and its client, and the front had the fourth.
Sandboxes were stand-ins, and all files were in RAM. A cell had 10,000 actors, with 1,000 in use. One cell and three ran in turn, both behind the front. No answer was wrong or missing.

| | first pair | second | third |
|---|---|---|---|
| wakes a second of one cell that is offered 60, until the last answer | 43.0 | 48.4 | 50.3 |
| wakes a second of three such cells together | 128.2 | 144.3 | 154.7 |
| **their ratio** | **2.98** | **2.98** | **3.07** |
| p99 in ms at 20 a second for each cell: one cell; the worst of three | 364; 391 | 270; 363 | 222; 200 |
| p99 in ms at 25 a second for each cell: one cell; the worst of three | 425; 851 | 896; 332 | 258; 388 |
| p99 in ms at 30 a second for each cell: one cell; the worst of three | 1,370; 1,307 | 751; 327 | 732; 445 |

The target was 2.7. The worst three against the best one give 2.55. By the highest step with a p99 under 500 ms, the ratios are 2.4, 4.5 and 3.6, which is mostly the machine's noise.
An earlier pair gave 3.6 by the first measure, but its three cells had a p99 of up to 4.2 s at 25 a second, and then 1.1 s at 30.

Each cell then got 15 wakes a second for a minute, twice. The second time, every process of the first cell was frozen for 15 s.

| p99 in ms | first run | second | third |
|---|---|---|---|
| the two other cells, with no fault | 206, 438 | 395, 353 | 315, 369 |
| the two other cells, with the freeze | 160, 180 | 321, 441 | 398, 301 |
| the frozen cell | 20,564 | 22,940 | 20,568 |

**Four cores show that cells share nothing but the front, and no more.** These cells are a twelfth of the first target's rate, and there is no network between them.
The front used about 1.4 s of processor for 2,700 wakes, with its probes. At that price 6,000 small wakes a second need three cores, without TLS. No front has carried more than 180 a second.

**A guess that was not borne out.** An overloaded cell answered up to 50 calls with `unconfirmed`, and we blamed the front, which gave up the calls at a router that had missed three probes.
It now spares one that still answers calls. That is right, but the counts did not fall: they were from 0 to 95 afterwards, and 4 in one run with no front.

## Ten cells in the simulator

Each cell has the first target's 200 machines and 1,500 workers. There are 10,000 tenants, of which the nth has 1/n of the first one's load, and each goes to the emptiest cell.
The largest fills one cell alone. A run is two simulated minutes, with one seed.

| RAM for a node's guests | active actors | wakes a second | p50, ms | p99, ms | the worst cell's p99 | unserved, or promises broken |
|---|---|---|---|---|---|---|
| 3.3 GiB, the default | 399,996 | 6,027 | 282 | **1,140** | 1,144 | 0 |
| 16 GiB | 399,996 | 6,030 | 76 | 442 | 447 | 0 |

**With the default RAM the p99 misses 500 ms, and so does one cluster's:** a minute of `torpor sim steady` gave 1,115 ms, where [the simulator's entry](simulator.md) has 385. We did not look for the cause.
A cell of a tenth of the size gave 1,143, 1,154, 429 and 373 ms with 3.3, 8, 16 and 32 GiB. The second row's RAM was chosen from those, and it ran on a later commit than the first.
Simulated cells are apart by construction, and the front is not modelled. So this shows only that whole tenants of such sizes fill ten cells evenly.

## Open

- A front that dies between its two questions can leave an empty tenant in a second cell. The creation is then unconfirmed, and its repeat gets 409.
- So can two creations of one name at once. At first a front deleted its own tenant when it saw a rival. With a third creation, that could undo a repeat that had been confirmed, so it now deletes nothing.
- A call whose upload is idle learns that its cell has failed only when it sends more.
