# RXG-2. Many tags with large settings got `unconfirmed`

## How it showed

A model that tested the fix of [CNX-1](CNX-1.md) found it. A template with 20 names and 240 KB of variables could be made, but its replacement got 504, with an error of gRPC.

## Cause

One transaction holds each new template and each replaced one, and nothing bounded its size.

## Fix

Over 6 MiB, the call gets `too_large`, as a call for too many forks does.

## Test

    go test ./internal/registry -run TestTemplatesThatDoNotFitInOneStepAreRefused

## Cost

Such a build must give fewer tags, and assign the others afterwards.

## Review

A second model read the fix, and found no fault. The size is measured at each attempt, before anything is sent, so it includes the templates that are replaced.
The test fails without it. It has only new templates, so the replacement that showed the bug is covered by reading alone.
