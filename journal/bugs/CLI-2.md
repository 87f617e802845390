# CLI-2. A crash during a download hid a rollback from E2B's SDK

## How it showed

A write succeeded, a large download began, and the node was killed. The download failed like any broken connection, and the next call read the old file with no error.

## Cause

The router recorded the rollback as told when it made the error. The answer had begun, so that error was never sent. The same happened if the client had hung up.

## Fix

Making the error records nothing. The router sends it, waits until the client's machine has acknowledged its bytes, and only then records it. A call that comes to the same router meanwhile waits for that record.

## Test

    go test ./test/e2b -run TestHardCases/crash-under-a-download
    go test ./internal/gateway/listener -run TestOnlyAClientThatIsThereAcknowledges

## Cost

The call after the error can wait for a delayed acknowledgement, which is 40 ms on Linux. It was not measured. If that call goes to another router within that time, it is told a second time. Behind a proxy, the acknowledgement is the proxy's.

## Review

A second engineer saw the reproduction fail with the old programs, and pass with the new. A reading of each path that makes the error found none that records it unsent.
