# NEW-921. A full node forgot a resume

## How it showed

In the check of the promises, a resume with `?node=` was answered, and the actor's request 0.2 s later woke it on another node, from the store.

## Cause

The node was short of RAM, so it saved and closed the idle actor at once. With the sandbox it forgot the resume, and so the request did not wait there for a worker.

## Fix

The node remembers a resume for 30 s, as it does a hint, even with no sandbox. A request or a pause ends that.

## Test

    go test ./internal/router -run TestAResumeIsRememberedAfterItsSandboxWasClosed

## Cost

One goroutine for each such actor, for up to 30 s.
