# NEW-1. A member that was removed while it ran could panic

## How it showed

In a test of [REG-5](REG-5.md), two processes kept removing each other from the registry, and one ended with a nil pointer's panic.
With reads in progress at a member that is removed, that happened in 5 of 5 runs. A running member is removed only by a late copy of its own call to be readmitted, or by a rival for its address.

## Cause

etcd stops by itself when it hears that it has been removed, and closes its database. The member heard of that only afterwards, so its clients' calls and its own upkeep went on reading.
etcd also panics in a call that asks whether the member is a learner, once the member is no longer in its list.

## Fix

The member stops those as soon as etcd begins to stop, and etcd waits for that before it closes the database. The second panic becomes an error of that call.

## Test

    go test ./internal/registry/server -run TestAMemberThatIsRemovedWhileItReadsJoinsAfresh

## Cost

None.
