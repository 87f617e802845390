# REA-4. A serial request that a stop or `--max-busy` had cut ran beside the next one

## How it showed

A model that checked its record of clients' requests against the promises found it. An orderly stop cut a timer's call, and the guest resumed in its handler.
A durable write ran beside that, and was overwritten, with no rollback. A client's request that outlasted `--max-busy` did the same with no restart.

## Cause and fix

They are those of [REA-2](REA-2.md), which also says what is left.

## Test

    sudo make test TESTS='-run TestASerialRequestWaitsForAHandlerThatWasCut ./test/durable'

## Cost

After `--max-busy` has cut a handler that hangs, serial requests wait as long again, and for 30 s at least. `TestNothingStaysBusyForEver` takes that much longer.

## What else was considered

- To have a stop wait for a timer's call. That slows stops, and does nothing for a second signal or for `--max-busy`.
- To end the incarnation at `--max-busy`. That undoes answered requests, and a split checkpoint would bring the same handler back.
