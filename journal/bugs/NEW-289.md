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
