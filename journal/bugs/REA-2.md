# REA-2. After a crash, a split serial request ran beside the next one

## How it showed

A model that checked its record of clients' requests against the promises found it. A serial request read a counter, synced and called out, and its node was killed.
The guest resumed in that handler. A durable `n += 100` ran beside it and got 200, and the handler then overwrote that. That breaks promises 40 and 712.

## Cause

Only the incarnation knew that a serial request had no response. It took the end of an exchange for the end of its handler. [REA-4](REA-4.md) has the same root.

## Fix

Before a cut or a hang-up, the node already names the open requests to the guest's kernel ([HIS-2](HIS-2.md)). It now says which of them is serial.
The kernel marks that connection until the guest writes a header, shuts it down or closes it (patch 0730). The mark is saved with the guest, so forks, snapshots, exports and backups have it, and no record changes.
An incarnation asks before its first serial request, and after one that has had no response. While a mark stands, serial requests wait, and are refused at their deadlines.

The wait ends after `--max-busy`, or 30 s if that is longer. The kernel adds up the time for which requests have waited while the guest was awake. So sleep neither uses that up nor starts it afresh.

**What is left.** A handler that outlasts that bound still runs beside the next request. So does one whose server closes the connection when it sees the end, as Node's does by our reading.
An older sandbox build keeps no mark.

## Test

    sudo make test TESTS='-run TestASerialRequestWaitsForAHandlerThatWasCut ./test/durable'

The stuck timer of `TestATimerWhoseCallARestartCutsFiresAgain` never ended, and the test wanted the second call beside it. That handler now ends with its connection, and still never answers.

## Cost

One more call to the sentry for each incarnation, which was not timed, and one each 20 ms while a request is held.
A handler that hangs now holds up serial requests after a restart too, for up to an hour by default, or until a reboot.

## What else was considered

- To take the mark from `Record.Split`. A stop and `--max-busy` set none, and only the kernel can see the handler's end in any case.
- To bound the wait by the wall clock. An actor that sleeps meanwhile would use it up while its handler stood still.
- To bound it within each incarnation. An actor that sleeps between two requests would then be locked for ever.
