# PUB-12. A `resolv.conf` that a build copied in left its actors unable to look names up

A model that tested the builds found it.

## How it showed

After `COPY overlay/ /`, neither later steps nor actors found an allowed host.

## Cause

The file is put right when a tar is unpacked, and neither a step nor the finished template has one.

## Fix

Each step ends by putting back the `resolv.conf` that it began with, and `localhost` in `/etc/hosts`. Other lines that it adds to `/etc/hosts` stay, as they do in an image.

## Test

    go test ./test/templates -run TestACopyEndsAsItDoesInDocker

## Cost

Each step reads those two files.
