# USE-10. `e2b sandbox create` opened the network of a snapshot that had none

## How it showed

A model that tested the clients found it. A sandbox with `allowInternetAccess: false` was snapshotted. One that `@e2b/cli` made of the snapshot, with no option, reached the template's whole network. The same command got 501 for a template that lacks `*`.

## Cause

That client sends `allow_internet_access: true` as its default, and the gateway took it for a wish to replace the snapshot's filter.

## Fix

On `POST /sandboxes`, which such clients use, true asks for nothing. The SDKs that use `POST /v2/sandboxes` send the field only if their user has set it, so there it keeps its meaning.

## Test

    go test ./internal/gateway/e2b -run TestAClientsDefaultDoesNotOpenTheNetwork

## Cost

A user of an older SDK who does mean to open a snapshot's network must call `updateNetwork`.
