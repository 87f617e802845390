# DAS-6. The dashboard said five untrue things, hid ids, and showed an outage as a small fault

## How it showed

A model tried it in a browser on three nodes, as a new operator would.

## Cause

| it showed | because |
|---|---|
| No rollback for 45 s after a node was killed, and then each with the wrong time | A dead node's actor is rolled back when something asks for it, and only that node remembers it |
| A dot over the first two letters of each id | The timeline's rules for `li` matched every list. The tests read only the text |
| "The guest had no request", and "It has written nothing", after `exec` | The wake was a resume, with no time in the guest. Only the main program's output is in the log |
| No wake during a slow request, and a red box about a healthy node | A wake was noted with its answer's header |
| "Slept after 7 min", for an actor that ran for seconds | A stay ends when its node lets go of the actor |
| No warning if all wakes were on a dead node, and one above a wake that was the latest | The warning was drawn only with the wakes, and always in one form |
| Three dead store servers of four as three small lines | Nothing added the problems up |

## Fix

A wake is counted when the guest gets its request, and the answer only adds the guest's own time. The node that gathers works out `outage`, and the page shows it above all else.
The other statements now say what is known, and no more.

Two of those could have been made complete, and were not. A list of all rollbacks needs every actor of a dead node to be reaped at once, which is a write for each just when a machine has died.
The time for which an actor ran needs another field in a record that each request rewrites.

The list of actors also has pages now, Enter takes a prefix, a terminal's colour codes are left out, and a drained node's idle workers are not counted.

## Test

    go test ./test/dashboard ./internal/telemetry/overview

## Cost

The answer to a request that woke its actor looks back through the node's latest wakes for its own, which is nearly always the last.
