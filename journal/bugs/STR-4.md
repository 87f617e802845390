# STR-4. A store of two zones never saved again after one was replaced

## How it showed

A model that tested the store found it. One zone was lost, a new one was added, and the lost servers were retired. Still nothing was saved.

## Cause

In two zones the catalog's set has four servers. A move had to put its proposal on three of the old set, and two were left. The same held for any set of three or four that had lost two.

## Fix

If the lost servers are retiring or retired, by a current list, a move's steps need only all the others of the set that it leaves. Any three of that set include one of those.
So a put in such a set now hears three servers say that it has no successor, where two were enough. A process that missed the move thus learns of it, even if the lost servers return.

We did not let the move go on before the retirement. The two halves of a set that is only cut in two could then each move it, and never meet. The refusal now advises the retirement.
The model of the sets does not have this rule. A cluster whose nodes all restart before the move still waits at its start, since the lost pair may have an interim segment.

## Test

    go test ./internal/storage/store/replica -run TestASetOfFour

## Cost

In a set of three or four, each put of an object takes one more round trip.

## Review

A model that read the fix found that it covered only puts of three copies (RWS-1). If the retiring half returned and the other half failed, a process that had missed the move
listed the old set with no error, and had a put of two copies confirmed there. This was seen in a Go test on real store servers, and not on a whole cluster.
A listing or a look that hears fewer than three servers of a set must now hear one that stays. Otherwise it asks the rest, and so learns of the move.

    go test ./internal/storage/store/replica -run HidesNoMove

That rests on the marks in the process's list of servers.

## A retirement that is cancelled

With the marks off, the pair hid the move again. A model that worked on the store showed that in the same way: a look and a listing missed an object, and a put of two copies was confirmed where nobody would find it.

So `store retire --cancel` and a readmission first give the server the names of the sets, and the flag of any small set that was left without it (`replica/reinstate.go`).
They look again once the mark is off, and a move checks its list of servers again after each such step. So a move that races with them either fails or is told of.

    go test ./internal/storage/store/replica -run TestAReinstatedHalf

In a store of five servers or more, each now costs two listings, and fails if the catalog cannot be listed or the server cannot be told. `--accept-loss` cancels all the same.

Another model cancelled a retirement among five servers under load, and later retired that server. `ready` passed after each. It did not try a lost zone or a readmission on a cluster.
`TestWhichDeadServersTheWardenRetires` keeps its steps and assertions, so it is as strict. Its store has no servers, so it does not show that the warden tells a server of a move.
