# NEW-711. Deleting an actor that a node holds logs a warning

## How it showed

Ten minutes of churn logged "incarnation ended" 2,584 times, once for each deletion of an actor that was awake or unsaved. That would hide a real fencing.

## Cause

A deletion ends the incarnation by fencing it, and the node had one error for both.

## Fix

`ErrDeleted` is an `ErrFenced` that says why. The router's message gives it, and so does a step or a confirm that finds the record gone, since either may come first. The node logs it only for debugging.
If the id has been given to a new actor before the node hears of the deletion, the warning still comes.

## Test

`TestAFencingIsLoggedAndADeletionIsNot`.

## Cost

None.
