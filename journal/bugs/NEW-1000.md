# NEW-1000. A deleted actor's note stays for as long as any store server is down

## How it showed

During the stall and the loss of [the rehearsal on 16 machines](../full-count.md#the-rehearsal-on-16-machines), collectors logged "cannot delete some garbage" 294 times.
We took it that packs were piling up. The errors that we read were all of reading a manifest, and its packs had already gone.

## Cause

The collector takes up a deletion's note twice, 30 s apart, since a stalled node may still be writing orphans. The second pass did everything again.
So it looked for the manifest that the first had deleted. "Not found" asks every store server twice, and needs the word of each.
With 1,000 servers, each deleted actor thus cost 2,000 calls, and with one of them down its note was tried again every minute.

## Fix

The second pass looks only for orphans. `TestADeletedActorIsCollectedWhileAServerIsDown` shows it.

A note that goes to another collector between its passes, as when a node joins or leaves, is still done from its start. It may then wait for the server, but holds no garbage except late orphans.
