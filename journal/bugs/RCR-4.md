# RCR-4. A request that a pause had cut ran again after a crash, and was in neither list

## How it showed

A model that tested a record of clients against the promises found it. A handler went on after a pause and made its call. After a crash it made that again.

## Cause

The pause ended the exchange, so its checkpoint listed the request neither as open nor as a stream.

## Fix

That of [DSG-1](DSG-1.md). The pause's own commit lists the request.

## Test

    go test ./internal/router -run TestARequestThatAPauseHasCut

## Cost

That of [RCR-3](RCR-3.md).
