# KB-31. A stop waits without limit for a store, a registry or a guest

This bug is open.

It was recorded with the fixes of [NEW-130](NEW-130.md), [NEW-195](NEW-195.md) and [NEW-132](NEW-132.md). KB-30 is the same wait, by a drain, for an actor whose saves keep failing.

The node has the only copy of acknowledged work. Any limit on the wait loses that work, which is [KB-3](KB-3.md), or a timer, which is NEW-132. So we left the waits, and the log says what each is for.
KB-30 also suspects that a reboot cannot be saved if the index of the files, or the ledger, is damaged. We did not try that.

## Review

A second model read this again, and changed nothing. Each wait ends when its cause is mended, or when a client reboots, rewinds or deletes the actor. The node could end one only by making that choice for the client.
