# OPS-8. A kill in the first start left a registry that never started

## How it showed

After a power cut or a kill in the first moments of a first start, every later start waited for ever, and logged nothing.

## Cause

etcd makes its log before it writes the entries that name the founders. It takes any log for a finished start, so raft had no voters, and held no election.

## Fix

A founder whose log has no commit, and whose database has applied nothing, deletes both, says so, and founds itself again. It has never voted or confirmed anything.
That comes after the checks for an old disk, and leaves alone a member that has joined afresh.

With that fixed, 1 of 35 real cuts of four nodes still left a member whose new database would not open. So a member that has no log
also deletes any database of its own that is too small to have had a transaction.

## Test

The scripts aim a real cut at that moment, and often miss it. The Go tests build the state that such a cut leaves, for one member and for three, and so fail every time without the fix.

    go test ./internal/registry/server -run 'AfterAnInterruptedFirstStart|EmptiedTheirNewDatabases'
    go test ./test/scripts -run AfterACutIn

## Cost

A start opens the database once more, to read one value.

## Review

A second engineer read the fix, and found no way for it to delete a log that has a commit, or a database that has applied anything.
