# KB-20. A reboot that its client had given up took the memory seconds later

## How it showed

A model that tried the suspected bugs on the real programs showed this. It froze a node that had just accepted a reboot. The client got 504 and ended its series, and the node rebooted the actor when it thawed. That breaks promise 266.

## Cause

The node checked the series only when it accepted the reboot, which can be seconds before the halt. A rewind had the same mistake.

## Fix

The node checks again just before it halts the guest, also where it halts a stuck one by force. A reboot that is called off there makes room for the next at once.
If the head holds all of the actor's work, as that of a sleeper does, the commit is conditional on the series too. The actor then goes on from its head, with no rollback.

The commit is not conditional once a guest with unsaved work has been killed. To call that off would lose acknowledged files, and a retrying client ends its series whenever the store is full.
No request runs between the check and the commit, so such a reboot undoes nothing that came after the series.

## Test

    go test ./internal/router -run TestARebootThatWasGivenUp

## Cost

A reboot that has a series makes one more read of the registry.
