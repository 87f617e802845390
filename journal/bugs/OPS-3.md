# OPS-3. A change of secret on a copy of the store threw away the only secret of the real one

## How it showed

`torpor secret change --dir D --store BACKUP` succeeded, and replaced `D/secret`. The cluster's own store was still wrapped under the old secret, which no longer existed.

## Cause

`--store` overrode the cluster's layout, and the old secret was dropped as soon as some store had been changed.

## Fix

The command refuses a `--store` that is not the cluster's. The right path may still show a copy, so the old secret stays in `DIR/secret.old-N` until
the cluster has served with the new one. For a deployment, whose secrets the operator keeps, the steps in docs/deploy.md now keep the old one as long.
There the command also checks a folder or a bucket against the registry, and refuses one that is behind it.

## Test

The script failed before the fix.

    go test ./test/scripts -run TestAChangeOfSecretOnACopy
    go test ./test -run 'TestTheOldSecretIsKept|TestTheSecretOfALoneNodeIsNotChanged'

## Cost

The old secret stays on the disk until the next start. For a lone `torpor node`, the command runs the node's registry for a moment.

## Review

A second engineer read the fix. The old secret goes only once the cluster has served, and it serves only on a store that is level with its registry, unless the operator accepts the loss or the registry is lost too.
That check was fooled by a damaged copy, which is mended under [OPS-2](OPS-2.md).
