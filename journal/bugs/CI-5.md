# CI-5. A test took its first connection for the oldest handshake

## How it showed

`TestEveryInternalPortClosesItsOldestHandshakes` failed a whole run, and so cost a session's work. A model that studied the suite found why: in 1 of 326 floods on crowded cores, after a stall of 50 ms.

## Cause

The test was wrong, and the bound holds. A gRPC server notes each handshake in its own goroutine, so the first connection can be among the newest 1,024.
The registry's two subtests could not fail, since those ports end any handshake after 5 s, and the test waited for 20.

## Fix

The flood begins once the server has answered the first hello. At the registry, the first connection must be closed within 3 s of the answer to a hello that follows the flood.

## Test

    make soak SOAK=3m TESTS='-run ClosesItsOldestHandshakes ./test/hostile'

On a machine so slow that the flood takes 2 s, the registry's subtests still pass by the timeout.

## Cost

None.
