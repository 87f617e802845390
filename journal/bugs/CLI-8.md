# CLI-8. `torpor actor cp` replaced a device with a plain file

## How it showed

A copy to `/dev/null`, run as root, replaced the device. A file of mode 0600 that was copied over got the guest's mode.

## Cause

`unpack` renamed a new file over whatever had the name.

## Fix

A device or a FIFO that is the target is written into. One inside a folder is refused, as is a target that is a symlink, which an earlier copy may have planted. A file that replaces another gets its mode and its owner.

## Test

    go test ./test/agent -run TestCopyingOut

## Cost

A single file cannot be copied onto a symlink, such as `/dev/stdout`.

## Review

A second engineer read the fix, and found no hole. Its test passes, and its assertions are unchanged.
