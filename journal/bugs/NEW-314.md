# NEW-314. A guest that often breaks answers off is saved late

## How it showed

The tester of the core found it. With a bound of 10 s, such a guest's other requests were in no checkpoint for 15 to 20 s, and once for 31 s. That breaks promise 11.

## Cause

It is a cost of the fix of [RUN-2](RUN-2.md). Each broken body starts or extends a doubt of the guest, and no checkpoint is cut or committed during one.

## Fix

It is open, and no fix has been tried. A doubt that began after a cut need not withhold that cut's commit once an earlier probe has passed.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestAnswersThatAreBrokenOffDelayNoSave

## Cost

None so far.
