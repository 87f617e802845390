# TEN-2. An image's very large configuration ran a node out of memory

A model that tested the tenants found it.

## How it showed

A tenant built from an image whose manifest gave its configuration 8 GiB. The node died.

## Cause

The library reads a configuration whole, up to the size that the manifest gives.

## Fix

A configuration of over 8 MiB, or of a negative size, is refused before it is read.
The library also parses manifests of 100 MiB, and bounds no decompressor. For those, and for the layers' temporary files, the build has [a process with limits](TEN-1.md).

## Test

    go test ./internal/template/rootfs -run TestAVeryLargeConfigurationIsRefused

## Cost

The command line refuses such an image too.
