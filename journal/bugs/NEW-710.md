# NEW-710. A guest cannot tell a timer's call that it does not want

## How it showed

A review of the documents' caveats found it. A crash can leave a timer that the guest has cancelled or moved, and a call that a restart cuts comes again with a new id.
The documents told a guest to check that a call is wanted, but the call had only the timer's name. So an old timer could not be told from its replacement.

## Cause

New timers are added before a checkpoint holds the request, and old ones are dropped after it, since a crash may take the guest to either side.
A call is repeated under a new id because its first id is spent. Neither can be avoided without losing a timer.

## Fix

The call has `Torpor-Timer-Seq`, which is the seq of the request whose answer set the timer. The registry kept that already, so timers of earlier releases have it too.
Seqs are never used twice, so a guest that keeps the seq of each timer knows a call that is stale, undone or repeated.

The node cannot drop such calls itself. It does not know whether a guest whose call was cut has done the work.

## Test

`TestATimersCallNamesTheRequestThatSetIt`.

## Cost

One more header.
