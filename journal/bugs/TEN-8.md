# TEN-8. An admin's `FROM` took a tenant's private template in place of an image

A model that tested the tenants found it.

## How it showed

The tenant `buildpack` made a template `buildpack-deps`. An admin's build of `FROM buildpack-deps` began with it, and the tenant's `/bin/sh` read the build's secret.

## Cause

A plain name meant any template that the token could see, but for snapshots, and an admin sees all.

## Fix

A plain name means a tenant's template only if that is shared, or the build is for the same tenant. The admins' own templates still count in an admin's build for a tenant, since no tenant can have made them.

## Test

    go test ./cmd/torpor -run TestAPlainNameInFrom

## Cost

An admin who means another tenant's private template writes `template://NAME`.
