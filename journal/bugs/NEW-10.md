# NEW-10. A job that read a pipe delayed its command by 30 s

## How it showed

`echo x | server &` did not return for 30 s. Nor did a job with a here-document, which bash gives it through a pipe.

## Cause

The fix of [CLI-16](CLI-16.md) took any child whose input is a pipe with no writer for a filter.

## Fix

A child that ignores `SIGINT` and `SIGQUIT` is no filter, since that is what a shell does to a command that ends in `&`. Some programs, such as Node, undo that.
So a child that listens on a TCP port is none either. The same goes for whatever shares its input with such a child.

## Test

    go test ./test/agent -run 'TestAJobThatReadsAPipeIsNoFilter|TestACommandWaitsForItsFilters'

## Cost

A job that reads a pipe, keeps the command's output, has those signals back and listens on no TCP port is still waited for, for up to 30 s. That loses nothing.
