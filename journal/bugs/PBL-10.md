# PBL-10. An E2B build kept `${NAME:-DEFAULT}` and unset names as text

## How it showed

A review of the fix of [USE-9](USE-9.md) found it. `setEnvs({PATH: '/opt:$UNSET'})` gave a value with a dollar sign in it, where E2B's shell gives nothing.

## Cause

Only `$NAME` and `${NAME}` were known, and only if they were set.

## Fix

A value, a path or a user is expanded as bash does between double quotes, but runs no command. A form that is not known is refused.

| option | verdict |
|---|---|
| Run bash in the sandbox, as E2B does | Not built. The values are in the keys of the cache, so they are needed before any step runs |
| BuildKit's expander, which our Dockerfiles use | Not built. A node expands before the build has a process of its own, and nested replacements have no bound |
| Our own, with a bound on each step | Chosen. A test compares it with bash |

An image with no `PATH` gets the usual one for this, or `/opt:$PATH` would have hidden every command.

The first fix dropped the quotes in a pattern, so `${A#"$B"}` took B for a pattern, and `${A%'.x'}` and `${A////_}` did nothing. They now follow bash 5.2, as does `&` in a replacement.

## Test

    go test ./internal/builder/e2bplan

## Cost

A value with a dollar sign that is meant as text must now have a backslash before it.
