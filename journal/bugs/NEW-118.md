# NEW-118. A late segment of a history that the registry has lost spoils the catalog

## How it showed

An earlier review of the catalog found it. A writer was frozen in a put. The registry was put back to just before that segment's claim, and went on. The writer then finished its put, and a rebuild would have had a mixture of two histories.
On store servers the late put can also replace a segment of the same number, since they refuse no second put. By reading, that is the only way in which a segment is overwritten.

## Cause

No check can see that such a registry is old, because the store has nothing of what it lost. So it gives the same numbers out again, and a reader cannot tell the two histories' segments apart.

## Fix

A node of a cluster enters a new era before its first put, and again whenever all the members may have restarted (`catalog/era.go`).
It puts an empty marker far above every number that it has seen in the store, and only then skips the claims forward. So two histories never put one name, and the one that goes on has the higher numbers.

- A reader ignores a segment that reaches beyond the point from which a later era goes on. So an era needs no snapshot, and two store servers can begin one.
- A claim of an earlier era raises neither mark, so the frozen node cannot tell the new history of its segment.
- A snapshot cannot be ignored in that way, since it may have replaced all before it. So it is put only after a part with a later claim, and a read of the registry.
  A registry that lacks anything of that snapshot is then seen to be old.

A node that stands alone enters no era. Its folder is locked, and on a bucket it has [a tenure](NEW-42.md).

An earlier attempt skipped the claims with no marker, and put a snapshot. A history that was lost during that snapshot had the same numbers as the next one, so it was dropped.
To announce each segment, as a snapshot now is, would have put a second write to the store before every answer.

## Test

    go test ./internal/catalog -run 'TestALate|TestANodeThatOutlivesALostHistory|TestAWriterFollowsTheClaims'

## Cost

A node puts one empty object before it first writes the catalog, and one more after each restart of all the members. A writer then begins a new term, and gives up a snapshot that is under way.
A snapshot takes one more put, and a reader reads the segments of later eras twice. None of this was measured. A segment costs what it did.

The format has objects of kind 10. A generation has numbers for about two million eras, and then needs `torpor registry rebuild --force`.

## Review

A developer who did not write the fix went through a freeze in the marker's put, in a segment and in a snapshot, and through the pruning of markers, and found no way in.
The random run of [NEW-245](NEW-245.md#review) had late segments of earlier eras, but put no registry back. Only this entry's own tests do that.
Two copies of a registry that run at once can choose the same era. That is a part of [NEW-366](NEW-366.md).
