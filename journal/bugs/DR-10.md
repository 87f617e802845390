# DR-10. A guest could begin a request seconds after its wait was over

## How it showed

A model that reviewed the design found it by reading. Another froze two of a log's four keepers for 8 s. A request with a wait of 1 s got 504, and its guest began it 8 s later.

## Cause

A request left the mailbox, where its deadline is kept, before its id was appended to the log. That append cannot be given up.

## Fix

If the append ends over 900 ms after the deadline, the guest does not get the request, and the ledger does not get its id. So a retry with that id runs.
The answer is still `unconfirmed`, since a crash before the next checkpoint would find the id in the log, and count it as rolled back.

To spend the id would have told the retry that a crash had undone it, with no rollback to show for that.

## Test

    go test ./internal/router -run TestNoRequestBeginsLongAfterItsWait

## Cost

Such a request uses up a seq that no answer shows.
