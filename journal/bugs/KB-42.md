# KB-42. Customers with tokens for prefixes share pages

## How it showed

A model that read [NEW-193](NEW-193.md) listed it. It is also KD-45. The node loads a template's file for the first prefix that reads it, and not for the second, and a guest can time that.

## Cause

Only a tenant gets a stored copy of a template. A prefix is a permission, and owns nothing.

## Fix

**It is F9 of the failure model,** and a second reading found no better. NEW-193 has the one attempt that was run, `--share-templates=false`, which left the timing visible. A copy for each prefix was weighed against the code, and not built:

- Prefixes overlap, and a token can be issued after its actors were made. An actor's uid fixes its template, so actors that an admin has made for customers would go on sharing.
- A copy counts against no quota, and goes with its tenant. A prefix has no record and no end, so each customer would leave a whole template in the store, though an actor that never ran is to cost nothing.

A prefix that overlaps no other, and has a record, is a tenant. `--adopt` makes one of it, and its tokens keep working.

## Test

    go test ./test -run TestATenantCannotTellWhichFilesAnotherHasRead

## Cost

None.
