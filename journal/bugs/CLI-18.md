# CLI-18. A symlink had the wrong type, `..` after one named the wrong file, and `PATH` was ignored

## How it showed

`getInfo` gave the type `symlink` where E2B gives the target's. `files.read('link/../note')` read another file than `cat` did. A `PATH` in `envs` had no effect.

## Cause

The guest agent described a link by `Lstat` alone, and cleaned paths as text. The SDK runs each command in a login shell, whose `/etc/profile` sets `PATH`.

## Fix

A link has the type and the mode of its target, though a list does not descend into it. A link that comes before `..` is followed first. For the SDK's form of command, the guest agent sets a given `PATH` again after the profile, so any image honours it. A terminal sets it before its first prompt.

## Test

    go test ./test/e2b -run 'TestHardCases/(symlink|path-in-envs)'

## Cost

Each symlink in a list costs one more `stat`.

## Review

The symlinks held. A terminal still ignored a given `PATH`, which is mended through `PROMPT_COMMAND`. `TestHardCases/path-in-a-terminal` shows that, and that the user can still change it.
