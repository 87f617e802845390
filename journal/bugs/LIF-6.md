# LIF-6. An attribute from a GNU tar was imported under another name

## How it showed

`user.100%` and `user.a=b` became `user.100%25` and `user.a%3Db`.

## Cause

GNU tar escapes those two characters in its records' keys, and the unpacker did not undo that.

## Fix

The unpacker undoes it. Names from a folder or from an image's layers are escaped on the way, so they stay as they are.

## Test

`go test ./test/lifecycle -run TestAnAttributeFromGNUTarKeepsItsName`

## Cost

In an uploaded tar, `%25` and `%3D` in an attribute's name now mean what they mean to GNU tar.

## Review

A second engineer followed a name from a folder, a layer and a tar to the unpacker. Each is escaped once and unescaped once. The reproduction lost only its mark, and passes.
