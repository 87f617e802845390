# CLT-9. Python's client waited for ever on a connection that had died

## How it showed

A model that tested the clients found it, with a proxy that forgot its connections.

## Cause

Its sockets had no keepalive, and its health checks used another connection.

## Fix

Each socket gets TCP's keepalive at 15 s. It is set through httpcore's `trace`, since httpx 0.23 takes no options for sockets.

## Test

    make test TESTS='-run TestPythonHasItsConnectionsProbed ./test/clients'

## Cost

A packet each 15 s on an idle connection.
