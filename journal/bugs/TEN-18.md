# TEN-18. An answer could quote a secret of a header that named two

## How it showed

A model that tested tenants found this. With `${secrets.account}-${secrets.key}`, the guest read the key in an error.

## Cause

The secrets to watch for were found again by cutting the filled header at the text between them.

## Fix

`Fill` returns the values that it has put in.

## Test

    go test ./internal/auth/vault -run TestEachFormOfASecretIsWatchedFor

## Cost

None.
