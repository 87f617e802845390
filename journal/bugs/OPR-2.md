# OPR-2. A token from after the backup worked in the restored cluster, and could not be revoked

## How it showed

A model that tested the operator's tools found it. Such a token was in no list of the restored cluster, and its revocation got 404. It is the worse part of the known issue KD-40.

## Cause

A router checked only the signature and the revocations. A restore keeps the signing key, and loses the notes of later tokens. So can `registry rebuild --accept-loss`.

## Fix

In a registry that has been rebuilt or restored, a token works only if its note is there. A router looks each token up once. That also covers the tokens and the restores of earlier releases, which a generation in each new token would not have.

The rest of KD-40 has no fix: a token that the backup has, and that was revoked afterwards, works again until it is revoked again. No backup can know of that revocation, and to end all tokens would break the promise that a restore brings them back.

## Test

    go test ./test/backup -run TestEveryTokenEndsWithARestore

## Cost

In such a cluster, a token's first use on each router takes one read of the registry, and waits if that is away. A router remembers 100,000 tokens, in about 15 MiB.
