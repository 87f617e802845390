# NEW-313. A short outage of the store makes a response's timers be refused

## How it showed

The tester of the core found it. A guest named 20 timers in each of twelve responses, while two store servers were down for 12 s. The last four got `Torpor-Timer-Error`, and the timers kept their old times.
That breaks promises 119 and 124.

## Cause

An old version of a timer stays until a checkpoint holds the new one, and `checkGuestLimits` allows 192 versions. Deliveries go on while saves fail.

## Fix

It is open, and no fix has been tried. A new version could replace one of the same name and epoch, since no checkpoint can come between them. Or deliveries could wait while many versions do.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestAnOutageOfTheStoreRefusesNoTimer

## Cost

None so far.
