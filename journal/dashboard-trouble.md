# The dashboard shows what is wrong

2027-01-08. Status: in use.

With every store server dead and every call refused, the dashboard showed a green "Live".
It now lists each process that is down, the last minute's refusals and the latest rollbacks, and for one actor its output and the times of its wakes.
None of that is stored, so a node that restarts forgets its part.

    go test ./test/dashboard ./internal/telemetry/overview

## The options

We built only the last of each row. The others lost by reasoning.

| for | options |
|---|---|
| Dead servers and members | Each page could call `GET /v1/members`, but every viewer would then examine 1,000 servers, and that call needs the registry. **The node that gathers examines them,** every 10 s at that size, by its own list. |
| A node that died while nobody looked | The registry could keep the names of nodes, but it has no notion of one that is gone for good. **Every node notes which leases end without a drain,** since it watches them anyway. |
| Rollbacks | A list in the registry would outlive the nodes, and would add a write to every reap just when a machine has died. **The node that records a rollback remembers it.** |
| Wake times | The timeline is in the actor's record, where eight wakes would take about 100 bytes for each of 2,000,000 actors. **Each node keeps its last 1,024,** and a timeline asks the nodes that it names. |

## What it does not do

- A dead node's actors are rolled back only when something asks for them, so the list fills as that happens.
- A node that starts after another has died does not know of it. If it is the first by name, it gathers, and the dead node leaves the view. [DAS-1](bugs/DAS-1.md) has since moved that knowledge to the registry.
- E2B's API has errors of its own, which are not counted among the refusals.
