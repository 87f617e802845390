# LOG-2. A reboot of a concurrent actor ends the timers whose calls it cuts

It is also REC-3.

## How it showed

A model that tested the core protocol rebooted a concurrent guest in the middle of 32 timers' calls, and 29 of those timers were never called again.
A model that checked a record of requests lost a single timer so, while the registry's leader was frozen. That breaks promises 122 and 136.

## Cause

The node gives a timer a new call if the old one gets no answer, and counted on no checkpoint holding the old call before then.
An ordinary cut marks an open call as undone. A reboot's cut does not, and did not wait either.
Its commit fenced the write of the new call, and the firing node took `already_ran` for an answer.

## Fix

The cut of a halted guest waits until no timer's call is open (`owesTimersLocked`). A call stays open until its new call is in the registry,
or until its response has been read, whose timers the cut then waits for.

## Test

    go test ./internal/router -run TestARebootHasTheTimersWhoseCallsItCutsFireAgain

## Cost

A reboot that cuts a timer's call waits for one or two more writes to the registry.
