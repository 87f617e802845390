# RCD-1. One rotten bit in one member's database spread to all three, and lost an actor

## How it showed

A model that checked a record of clients found this. A bit of a paused actor's record was flipped on one member. One request made the damage permanent, on every member and in the catalog. With another bit, a count of rollbacks fell.

## Cause

Neither bbolt nor a record has a checksum. A step is conditional only on the key's revision, and writes back the whole record as the node has read it.

## Fix

A patch of etcd gives each row a CRC of its revision, key and value. Every read checks it, and a start reads every row. A member that finds one wrong marks its disk as stale and exits, and joins afresh at its next start.
A checksum in the record would have missed the key, the revisions, and every other kind of value.

A row from before format 7 has no checksum until its key is next written.

## Test

    make test TESTS='-run TestARottenBitInAMembersDatabase ./test'

## Cost

Five bytes for each row. A lone node with a damaged row stops until its registry's folder is moved aside, and the rebuild counts a rollback for every actor.

## Review

This also mends RCD-5, in which a rotten bit in a row's revision made one member diverge and serve old records. That member now exits at its start, and every answer was right in 2 runs of 2.
A lone node that followed its log's advice got its actor back whole. Members still do not compare their contents, so rot in a row that has no checksum goes unseen.
