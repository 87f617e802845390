# NEW-162. Three failures of E2B's API whose causes were not proved

## How it showed

The audit's inventory listed them as D13 and U1, U2, and U13.

- D13 and U1 are one event: a move ended one of 65 commands with "its answer was lost", with no rollback.
- U2: a download through the SDK broke off after 8 MB.
- U13: one sandbox of 82 stayed awake, and another got no wake timer for four minutes.

## Cause

Each is explained by a bug that has been fixed. To check that, we undid those fixes in a copy of the code.

- D13 and U1 are [CLI-4](CLI-4.md). With the fixes of [CHK-7](CHK-7.md) and [CLI-10](CLI-10.md) undone, `stdin-and-a-pause` got the same error at its 13th pause. With them it passes all 600.
- U2 is the bug that 90ca032 fixed: two early cuts in a row used up a download's tries. With the handling of `already_ran` undone, its unit test breaks a download off half way. The audit saw the same in 2 of 110 real downloads on the older code, and in none of 109 on the newer.
- U13 is the bug that 8246ce6 fixed: the timers of a guest that had blocked just before it was preempted were never read. Sixty sandboxes on 18 workers each computed for up to 3 s, and then slept for 3,000 s.
  With the fix undone, one of them was still `waiting` after 75 s, with no timer for its sleep's end. With the fix, all had theirs within 27 s. That is one run of each, so it fits this cause and does not rule out another. The unit test fails every time without the fix.

## Fix

No new one was needed.

## Test

    go test ./test/e2b -run TestHardCases/stdin-and-a-pause
    go test ./internal/gateway/e2b -run TestADownloadOutlastsMovesThatComeCloseTogether
    go test ./internal/policy/lifecycle -run TestTheTimersOfAGuestThatWasPreemptedWhileBlockedAreRead

## Cost

None.

## Review

The tests that it names exist. Its experiments were not repeated.
