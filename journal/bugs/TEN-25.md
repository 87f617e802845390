# TEN-25. A tenant whose limit is `*` could not name one public host

## How it showed

A model that tested the tenants found it. A template or a `PATCH` with `api.example.com:443` got 403.

## Cause

Entries were compared as text, since a name that is written outright may be in a node's `/etc/hosts`, and then leads anywhere.

## Fix

Under `*`, a tenant may give `*:PORT`, `*.DOMAIN` and a public name. The name is stored with a last dot, and such a name is asked only of DNS, and leads only to public addresses.
Addresses, ranges and internal names still need an admin, since an explicit address may be a machine of the cluster.

## Test

    go test ./test/front -run TestATenantThatMayReachTheInternet
    go test ./internal/sandbox/network -run TestANameWithALastDot

## Cost

An admin's entry that ends with a dot no longer finds a public-looking name in `/etc/hosts`.

## Review

A model that tested this fix reached no private address with 21 forms of entry. Go's resolver does look for a name with a last dot in `/etc/hosts`, but the address is then checked like one from DNS.
It found RWL-5: once an admin had lowered the limit from `*` to the very host that a template named, no actor could be made of that template. An entry now also allows its form with the dot.

    go test ./internal/actor -run TestALimitThatNamesAHost
