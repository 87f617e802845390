# NEW-113. Seven items of the audit's inventory had been ended by other fixes

## How it showed

The inventory called them D5, D6, D7, D9, D10, D11 and R7. The table says what each was.

## Cause

Each has the cause of the bug that ended it.

## Fix

None was needed.

| item | what it was | ended by | its test |
|---|---|---|---|
| D5 | A rebuild used an older snapshot in silence | [REG-11](REG-11.md) | `TestARebuildDoesNotFallBackToAnEarlierSnapshotInSilence` |
| D6 | A listing trusted a server with an empty disk | [REG-3](REG-3.md) for a rebuild, [OPS-2](OPS-2.md) for a node's start | `TestARebuildNeedsEveryServerThatIsNotNamed`, `TestNoOldRegistryPassesOnTheWordOfAServerThatHasLostTheEnd` |
| D7 | Running nodes answered from members that were put back | [CHK-3](CHK-3.md) | `TestANodeThatLostTouchGetsNoAnswerFromAnOldRegistry` |
| D9 | A rebuild forgot request ids | [REG-10](REG-10.md) | `TestAnAnsweredIDIsNotDeliveredAgainAfterARebuild` |
| D10 | A change was confirmed without the catalog | [REG-4](REG-4.md) | `TestWhatIsConfirmedDuringAnOutageOfTheStoreOutlivesAnOldDisk` |
| D11 | A node confirmed changes after another had taken its store over | [REG-1](REG-1.md) | `TestASupersededWriterConfirmsAndPrunesNothing` |
| R7 | A member whose disk was under 0.2 s old stopped | [REG-16](REG-16.md) | `TestAMemberWhoseDiskIsOnlyAMomentOldDoesNotPanic` |

D6 with an old disk, or one that repair has half filled, is [NEW-119](NEW-119.md).

## Test

The tests are in the table. Only the second of D6 is new.

## Cost

None.

## Review

The tests that it names exist. They were not run again.
