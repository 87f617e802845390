# CNX-14. An E2B build that was reported as failed went on, and replaced a newer one

## How it showed

A model that tested the clients stalled a build's node for 8 s. Another router said that the build had failed, and the client built a newer version. After the stall, the old build took the name, and its status turned to `ready`.

## Cause

The router inferred the failure from the lost lease, and recorded nothing. By reading, it also reported a failure if the node died just after it had published.

## Fix

The registry decides. Before a router reports such a failure, it marks the build as given up, unless it is marked as published. A publication sets that second mark, and fails if it finds the first.

## Test

    go test ./internal/registry -run 'TestABuildThat(WasGivenUp|HasPublished)'

## Cost

A build whose node loses its lease while a client asks for its status now really fails. Its finished steps stay cached. Each build has one more key in the registry, for a day.
During a rolling upgrade, the fix holds only once both nodes are new.

## Review

A model that did not write the change found no fault. It ran the first case once on a cluster: the stalled build stayed failed, and the newer one kept the name.
By reading, the two marks exclude each other and expire with the log, and `assignTags` never meets the first. A node that dies just after it has published was not tried on a cluster.
