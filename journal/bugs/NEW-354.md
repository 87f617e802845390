# NEW-354. A store server could not be retired once another had its address

## How it showed

The second tester of the operator's tools found it. A machine was lost, and a new one with another name got its address.
`torpor ready` called the lost server serving, and `torpor store retire` never returned for it. That broke promise 180.

## Cause

Of two servers with one address, the store's client keeps the one whose name sorts first. The retirement then waits for a server that its client does not have.
If the lost one's name sorted first, the retirement emptied the new server instead. With only two other servers it could not, and no actor could be saved meanwhile.

## Fix

Of the servers with one address, the client now prefers one that is not retiring (`replica.OnePerAddress`). So the retiring one is the one that it ignores.
The retirement treats that as a server that is down: it waits until every pack has three copies, and the others must prove that they have everything.
`MarkRetiring` counts the addresses that stay, and not the names. `/v1/members` lists the name that nodes do not use as `ignored`, which is a problem.

## Test

    go test ./test/scripts -run TestAServerWhoseAddressWasReusedCanBeRetired
    go test ./internal/storage/store/repair -run TestEitherNameOfOneAddressCanBeRetired
    go test ./internal/registry -run TestTwoNamesOfOneAddressCountAsOneServerThatStays

## Cost

`torpor ready` fails until one of the two names has been retired, as it does for any lost server.
Nothing tells the nodes which of the two is the lost one, so `ignored` may be said of the new one.

## Review

`deployed_reused_address.py` only gains assertions. `deployed_ready.py renamed` has to retire the old name now, and that does the waiting which `torpor ready` used to do there.
So the reviewer added that `torpor ready` must fail until then. Both passed with real processes.

The planted bug `one-server-counts-as-three` still lets every name count, and its test still catches it. `TestOneMendTakesAPackOffEveryRetiringServer` is as strict:
it has the same assertions, and to let repair run for longer can only raise the count that it limits.
