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
