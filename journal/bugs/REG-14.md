# REG-14. Deleting a template while it was being renewed deleted the new one from under its actors

## How it showed

A deletion read the old template, a node renewed it, and an actor was made from the new one. The deletion then succeeded, and that actor had no template.

## Cause

After a failed try, `DeleteTemplate` took the key's new revision, but kept the old template's uid, users and root.

## Fix

A failed try also reads the name that the template's uid has now. If that is another name, the deletion begins again, with the template that has the name.

## Test

    go test ./internal/registry -run TestDeletingATemplateThatIsBeingRenewedSparesTheNewOnesActors

## Cost

None.

## Review

A second engineer read the loop for other orders of a deletion and a renewal, and found no fault. The reproduction is unchanged, and passes.
