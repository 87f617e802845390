# TEN-24. Another's actor kept an empty tenant from being deleted

## How it showed

A model that tested the tenants found it. The deletion got 409, with the advice to delete the actors of another customer.

## Cause

An owner's copy of a shared template has its source's name, and so lay among the source's tenant's names.

## Fix

A copy that is in use counts neither when a tenant is deleted nor when one is made. The deletion's write now demands that no template was made since its look, where it demanded none.
To rename copies would have needed a migration, since an actor finds its copy by that name.

## Test

    go test ./internal/registry -run TestAnothersCopyOfItsTemplateKeepsNoTenant

## Cost

None.
