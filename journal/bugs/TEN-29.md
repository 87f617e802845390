# TEN-29. An upload with no body made its handler panic

A model that tested the tenants found it.

## How it showed

The upload for E2B's `Template.build` got no answer. One that was no valid gzip got 500.

## Cause

The handler looked for the request's share of memory in its body, which an empty request lacks. The errors of reading an upload had no code.

## Fix

The share comes from the request's context, and an upload that is no whole tar gets 400.
The node reads uploads itself, and a header of xz or zstd can ask for gigabytes. So an upload is now plain or from gzip, which is all that the SDK sends.

## Test

    go test ./test/templates -run TestAnUploadThatIsNoTarIsRefused

## Cost

An upload in xz, zstd or bzip2, which no document offered, is refused.
