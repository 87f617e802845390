# NEW-280. Retiring a build rebooted actors that had already left it

## How it showed

The tester of the operator's tools found it, with no fault. While `torpor build retire --reboot` worked through its listing, an owner rebooted an actor and went on working.
The command then rebooted it again, and its memory was gone. So was that of a new actor with a deleted one's id. That breaks promises 76 and 143.

## Cause

The command rebooted by id, with no condition, from a listing that could be minutes old.

## Fix

A reboot takes `?build=`, and is refused with 409 if the actor is not on that build. The router binds it to the uid and the count of rollbacks that it has just read, so it cannot hit a later state.

## Test

    go test ./test -run TestRetiringABuildSparesTheActorsThatHaveLeftIt

## Cost

One more read of the registry for each of these reboots. An actor that crashes or is rebooted in the instant after that read is reported as not rebooted, and the command must be run again.

## Review

The first case was run again, and both actors kept their memory. By reading, nothing else answers a reboot with 409, so the command hides no failure.
