# LIB-10. `exec --durable` failed at its end if its tenant had become full

## How it showed

A model that tested the clients found it. The command ran to its end, and `exec` then exited with 125 and `over_quota`.

## Cause

A client waits for its checkpoint with a durable health check of the guest agent. The node took that for new work.

## Fix

That call passes, on the same terms as [the others that belong to a command](TEN-15.md).
The later parts of an upload still get 403, since each is a request that stores more. The file then keeps its old contents.

## Test

    go test ./internal/router -run TestAFullTenantsWorkCanBeMadeDurable

## Cost

None.

## Review

Another model saw `exec --durable` succeed as its tenant became full. No path that begins with `/health` stored a file, and an unused actor still refused the check.
By reading, each such check counts as work for the next 10 minutes, as the other calls that pass do.
