# TEN-6. A tenant could read another owner's template that had the tenant's very name

A model that tested the tenants found it.

## How it showed

The tenant `coder` made an actor of the admins' private template `coder`, and read its variables. The tenant `alice` made a template from another customer's snapshot `alice`.

## Cause

There were two rules for who owns a name. Tokens, lists, usage and the documents went by the prefix `coder-`. The check of a template's use also gave the tenant `coder`, since the names of that one's tags and earlier builds have the prefix.

## Fix

`Accounts.Of` is the one rule, for actors and templates. A replacement or a tag is refused if it would put a template under another owner's names.
To refuse the name itself was rejected: the token of the actor `alice` may give its snapshot no other.

## Test

    go test ./internal/registry -run TestATemplateWithATenantsVeryNameIsTheAdmins
    go test ./test/front -run TestNoTagGivesTheAdminsTemplateToATenant

## Cost

A replacement reads the registry twice more. A tenant that used such a template keeps its actors, and needs it shared to make more. Tags and earlier builds that exist already stay the tenant's, by their names.
