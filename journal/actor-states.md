# Named states for a node's actor

2027-01-08. Status: in use.

The states of a node's actor existed only in a comment, a dozen loose fields said how far its work was saved, and twelve optional interfaces could each turn a check off unseen.
The states now have names and one function for each transition, `lifecycle.Progress` has the marks of saving, and `Instance` has every method. Behaviour is unchanged.

    go test ./internal/node ./internal/policy/lifecycle ./internal/router

## What was wrong

- The state followed from `instance`, `inc`, `frozen` and `turns.Stopped`, which six files assigned. `frozen` kept its last value while there was no instance.
- Nothing asserted that the real instance had `PortChecker`, `Exiter` and the others. A renamed method would have compiled. A test that wrapped an instance lost them all.

## The choices

| question | choice | the other way |
|---|---|---|
| Where is the state? | In one field, which only [`state.go`](../internal/node/state.go) changes. An illegal change panics. | A type for each state would make illegal changes impossible to write. But nearly every action reads the same fields in several states. |
| Where is the progress of saving? | In [a pure type](../internal/policy/lifecycle/progress.go), which has no lock. | With a lock of its own, an answer's epoch and the exchange's fields could not be changed in one step. |
| What has an instance with no sandbox? | It embeds `node.Inert`. The real instance does not, so the compiler checks that one. | Each fake would repeat 21 methods. |

## What we got wrong

The comment listed five states. There is a sixth, `bare`: the node holds the actor and has no instance, while that starts and after it has crashed.
And a reboot that halts a stuck guest from outside can end an incarnation whose guest still counts as running. So the instance is now thrown away before the incarnation is forgotten.
