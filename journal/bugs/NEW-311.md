# NEW-311. A guest that answers before it reads gets only the start of a large body

## How it showed

The tester of the clients found it. A guest sent a whole 202, and then read 1,572,621 bytes of 10,000,000 and a clean end. That breaks promise 81.

## Cause

`converse` in `internal/node/call.go` closes the connection when the answer ends, and does not wait for the request to be written.

## Fix

It is open, and no fix has been tried. The node could go on writing while the guest reads, and reset the connection if it stops. The guest must count as working meanwhile.

## Test

    KNOWN_BUGS=fail go test ./test/requestpath -run TestAGuestThatAnswersFirstStillGetsTheWholeBody

## Cost

None so far.
