# NEW-756. A write of several files put a file under another name

## How it showed

e2b.md listed it as a caveat. The SDK's `write` of several files, one of them called `a%22b`, made a file called `a"b`, and reported success.

## Cause

Node's forms write a quote as `%22` and a line end as `%0A` or `%0D`, and leave a percent sign as it is. So the two names are the same bytes, and no server can tell which was meant.
Two backslashes are two from Node, and one from Python or Go.

## Fix

Such a name is refused, and the error says to write the file alone or with `useOctetStream`. The path is then in the query, which has no such fault.
The router refuses it before the guest agent sees it, so sandboxes with an older agent are covered.

To keep guessing was the other choice. It is right for a name with a real quote, which is now refused too. But a wrong guess overwrites another file in silence.

## Test

    go test ./internal/agent/protocol -run TestAFormsName
    go test ./test/e2b -run TestSDK/unharmed/inside

## Cost

A name with a quote or a line end no longer goes in a form. The files before it in that form may have been written.
