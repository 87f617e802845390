# LIB-11. A `.dockerignore` with CR as its line ends left nothing out

## How it showed

A model that tested the clients built from a folder whose `.dockerignore` had old Mac line ends. The build succeeded, and copied the files that it named.

## Cause

Only CRLF was taken for another kind of line end. So the whole file was one pattern, which matched nothing.

## Fix

In a Dockerfile or a `.dockerignore` that has no LF, each CR ends a line.

## Test

    go test ./internal/builder/dockerfile -run TestFilesAsEditorsSaveThemGiveTheSameSteps

## Cost

None.

## Review

Another model built one folder with LF, CR and CRLF. Each build left the ignored file out, and copied the other unchanged.
