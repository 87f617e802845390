# RCR-3. A request whose connection its guest never accepted got `already_ran`

## How it showed

A model that tested a record of clients against the promises found it. A server closed its socket with three writes in its backlog, and listened again.

## Cause

Nobody doubted a request whose connection the guest's side had ended.

## Fix

That of [DSG-1](DSG-1.md). Only a response is proof.

## Test

    go test ./internal/router -run TestARequestOnWhichItsGuestHangsUp

## Cost

Each such request takes a place in `in_part` for good. It is listed from the next checkpoint on, while its repeat is told at once.
