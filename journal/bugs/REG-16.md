# REG-16. A member whose disk was only a moment old panicked

## How it showed

A follower's disk was copied, three writes followed, and the member was started on the copy. Its process ended with raft's panic, "tocommit is out of range".

## Cause

The counters cannot show less than 0.2 s. The leader remembered entries that the member had acknowledged, and raft ends the process when it is told to commit what it lacks.

## Fix

Before it starts raft, a member asks the leader how much of the log it has acknowledged. If its log is shorter, it joins afresh.
The panic cannot be survived within the process, because it is in raft's own goroutine.

## Test

    go test ./internal/registry/server -run TestAMemberWhoseDiskIsOnlyAMomentOldDoesNotPanic

## Cost

A member that starts while the others serve makes one more round of calls, and reads the last two segments of its log. That was not measured.

## Review

The member still started, and would have panicked, if the leader missed the question or the call before it, or had no quorum just then.
While others serve, a member now waits until a leader has answered. If a leader without a quorum remembers more than the member has, the member waits until that one steps down or serves.
`TestAMemberDoesNotStartUntilTheLeaderHasSaidWhatItHad` fails without the first of those. A member that can reach a follower but not the leader now waits before raft starts, where it could not have served anyway.
The reproduction's assertions are unchanged.

`TestShortLogsDoNotOutvoteAMemberThatIsSlowToStart`, an older test, failed once on a swamped machine. It shuts the keeper's port while that process starts, and after 1.5 s the others rightly go on with the store's word.
The test is about members that all answer, so the other two now have no store to read. Its assertions are the same.

Another engineer read that change, and found it as strict. A missing store only holds the two back while the keeper is missing. The test still waits for `errBehind`, and for the write to be kept.
