# DAS-5. Lesser faults of the dashboard

## How it showed

A model that tested the dashboard found it. These were the faults:

- An actor's output jumped to its oldest line at each refresh, and a scrolled page showed no sign of an outage.
- The header stayed "Live" after a node had had SIGTERM, and a token's end led to the sign-in with no message.
- The page's own polls counted as refusals, "then the guest" was 0 ms for a command, and a reboot's rollback was not explained.

## Cause

Each was an omission in the page. The 0 ms was that of a resume, which the command line sends first, and which never reaches the guest.

## Fix

The output follows its end unless its reader has scrolled up. The header and the banner stay in view. A node that stops without a drain is a problem: see [DAS-1](DAS-1.md).
The sign-in says that the token has ended. The page marks its calls, which are then not counted. A wake with no request says so, and a reboot's entry says that it counts as a rollback. That last sentence has no test.

## Test

    go test ./test/dashboard -run TestDashboard
    go test ./internal/gateway/api -run TestTheDashboardsOwnCallsAreNotCountedAsRefusals

## Cost

None.
