# NEW-477. The Go client sent an empty POST or PUT with no length

## How it showed

The third tester of the clients found it, with no fault. `torpor actor call -X PUT -d ''` broke a guest that reads `Content-Length`,
which curl and Python both send. That goes against promise 81.

## Cause

The client gives every request a body, so that `net/http` never repeats it. For an empty one, that package then writes no length.

## Fix

The client adds the header itself.

## Test

    go test ./test/scripts -run TestFourPlainUsesOfTheCommandLine

## Cost

None.

## Review

On a real cluster, an empty PUT from the command line reached its guest with one `Content-Length: 0`. Nothing was found.
