# PBL-1. Two servers could listen on one port

## How it showed

A model that tried public bug reports found it. Next.js listened on port 3000 of every address, and a second server then started on 127.0.0.1:3000 with no error.
`curl` in the guest got the new server, and the router got the old one.

## Cause

With `SO_REUSEADDR`, which nearly every server sets, netstack looked only for a listener with the very same address.

## Fix

Patch 0424 looks for any listener whose address and device overlap, at `bind` and again at `listen`. `SO_REUSEPORT` still allows it, among the sockets of one user.
The comparison with Linux called for two more changes. A refused `listen` had closed the socket, where Linux lets it try again, and a refused `bind` had left its address behind.

The check is in TCP's two calls, and not in the table that all endpoints register in. So UDP is as it was, and a restore checks nothing.
A guest that already has such a pair is restored by its own old build.

## Test

    go test ./internal/sandbox/gvisor -run TestListenersShareAPortOnlyAsOnLinux

It compares 2,176 pairs with Linux: eight addresses, four sets of options, two orders and two users.

## Cost

A `bind` to a named port of every address, or a `listen` there, walks the guest's connections once. That was not measured.
