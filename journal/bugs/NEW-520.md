# NEW-520. An upload could succeed and leave other bytes at the end of its file

## How it showed

A reader of the guest agent suspected it, and two unit tests showed it.

- An upload of 200 KiB to a new path succeeded and left 300 KiB, a third of them its own, because a program wrote that path meanwhile.
  If the upload broke off, it deleted that program's file. Its first bytes could also be read before the rest had come.
- If the last part of an upload ended before an earlier try had, the file kept the end of that try. The Go client always repeats the same
  bytes, so it could not cause this.
- If the first part came again after the second, the third was refused, though any part may be sent twice.

## Cause

A single request of over 32 KiB was written straight to a path that did not exist yet, with no truncation, since there seemed to be nothing
to lose. The file in which parts are gathered was truncated at the first part, and not at the last.

## Fix

Such a request is gathered apart from its target, like any other. The gathered file is cut where the last part ends, and nowhere else.

## Test

    go test ./internal/agent -run 'TestAnUploadToANewPathIsWholeOrAbsent|TestAnyPartOfAnUploadCanComeAgain'

The tests of [NEW-291](NEW-291.md) and [NEW-381](NEW-381.md) used the direct write to stop an upload halfway through its target. They now take
that step of the upload themselves, and assert what they did before. Each still fails if its own fix is undone.

## Cost

A new file of 32 KiB to 8 MiB is now written twice, and the disk needs room for both copies for a moment. So does a larger one that is not
on the actor's disk, as in `/dev/shm`. That was not timed. Existing actors keep their guest agent, and so the bug.

## Review

A second helper uploaded 33 KB, 3 MiB and 9 MiB to new paths on the disk and in `/dev/shm` of a real sandbox, and the contents were right.
The two tests that changed keep their assertions, and still hold the file as an upload does. They no longer show that the first upload's
handler takes that hold, but the second upload and the download go through their real handlers.

A second reader undid the fixes of NEW-291 and NEW-381, and saw each restaged test fail. Their assertions are unchanged, and they wait for
conditions only. Each passed 100 times on a busy machine.
