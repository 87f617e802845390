# NEW-402. A guest that answered first and read slowly lost the rest of the body

## How it showed

The reviewer of the request path found it, with no fault. Guests answered, and then read a body of 5 MB steadily, at 10 to 120 KB a second.
Each got a reset after 0.5 to 1.1 MB, and its client got a whole 200. At 3 MB a second the body arrives. That breaks promise 81.

## Cause

It is what remained of [NEW-311](NEW-311.md). `awaitSent` gave up on a guest if the node could write nothing for 5 s. But the buffers
take more only in large steps, so a slow reader looked like one that had stopped. The wait also ended once the last byte had been written.
The guest then counted as idle, and a sleep could take from it the 1.5 MB that were still in the buffers.

## Fix

The sentry says how many bytes the guest has read from a connection (patch 0210). For a body of over 64 KiB, the end of the answer waits until
the guest has read it all, has hung up, or has read nothing for 8 s. Time in which the guest is kept out of RAM does not count.

An actor whose memory needs an older sandbox build cannot be asked, until it is rebooted. Nor can a server in a network namespace of the guest's own.
For those the node goes by what it could write, as before.

## Test

    go test ./test/requestpath -run 'TestAGuestThatAnswersFirstAndReadsSlowly|TestAGuestThatAnswersFirstIsNotIdle'

## Cost

There is a new sandbox build. A request with a body of over 64 KiB makes one more call to its sentry, and up to ten a second while the guest reads on.
If a guest answers, leaves such a body unread, and does not hang up, the end of its answer is 8 s late. That used to happen only above 1.5 MB.

## Review

On a real cluster, guests ignored, read or half read bodies of 1,000 bytes to 6 MB. They closed, shut down or kept their connections, and read with
`recv`, `MSG_TRUNC` and `splice`. The plainer cases also ran with servers on 127.0.0.1 and on `::`. Every answer was whole. One that leaves the body unread and closes
is not delayed. One that closes half a second later, as Go's server does, is that much late. One that neither reads nor closes is 8.2 s late, as stated,
even if it has shut down its sending side. An older sandbox build was not tried.
