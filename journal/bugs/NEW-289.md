# NEW-289. A retirement that had been cancelled still removed its server

## How it showed

The tester of the operator's tools found it. `torpor store retire --cancel` succeeded while the first command was reading the store for its proof. That one then removed the server.
No data was lost. It breaks promises 161 and 180.

## Cause

The command looked at the server's mark only before its proof, and the removal had no condition.

## Fix

The registry removes a server only while it is marked as retiring, in the same transaction. Two tests that removed an unmarked server now mark it first.

## Test

    go test ./internal/registry -run TestStoresAndAgreement

## Cost

None.

## Review

A second engineer read each writer of a server's entry. The removal is sound, but the mark was written with no condition, which is [NEW-376](NEW-376.md).

Two narrower faults are suspected from reading, and are neither shown nor fixed. If a retirement is cancelled and begun again during one proof, the first command removes the server on that old proof.
Packs that it took in between then have two copies until repair makes the third. And a server that enrols at a new address writes back the mark that it read a moment before.

A third engineer finds both still possible from reading. One try of the first on a real cluster, with the command frozen in its proof, did not show it, and does not rule it out. The second was not tried.

Both have since been shown and fixed: [NEW-515](NEW-515.md) and [NEW-516](NEW-516.md).
