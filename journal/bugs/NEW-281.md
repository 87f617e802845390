# NEW-281. A quiet command was lost at its 163rd pause or move

## How it showed

The tester of the clients found it, with no fault. `torpor actor exec` of a command that printed nothing ended with "unexpected EOF" after 163 pauses, twice in two tries. That breaks promise 145.

## Cause

The client added up its pauses between two messages, and gave up at its limit, though each resume had succeeded.

## Fix

A response that is cut no longer counts towards the limit. One that the agent itself ends with no last frame still does, and so does a resume that keeps failing.

## Test

    go test ./client/agent -run TestAQuietCommandOutlastsAnyNumberOfPauses

## Cost

An agent that accepts every resume and then hangs up is asked until the caller's context ends.

## Review

The first case was run again, and the quiet command outlasted 175 pauses.
