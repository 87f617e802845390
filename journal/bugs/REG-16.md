# REG-16. A member whose disk was only a moment old panicked

## How it showed

A follower's disk was copied, three writes followed, and the member was started on the copy. Its process ended with raft's panic, "tocommit is out of range".

## Cause

The counters cannot show less than 0.2 s. The leader remembered entries that the member had acknowledged, and raft ends the process when it is told to commit what it lacks.

## Fix

Before it starts raft, a member asks the leader how much of the log it has acknowledged. If its log is shorter, it joins afresh.
The panic cannot be survived within the process, because it is in raft's own goroutine. It remains possible only if the leader does not answer that one call, and then speaks again in the same term.

## Test

    go test ./internal/registry/server -run TestAMemberWhoseDiskIsOnlyAMomentOldDoesNotPanic

## Cost

A member that starts while the others serve makes one more round of calls, and reads the last two segments of its log. That was not measured.
