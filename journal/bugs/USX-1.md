# USX-1. `actor expire` confirmed a later end for an E2B sandbox, which its timeout then deleted

## How it showed

A model that tested a new user's work found it.

## Cause

A sandbox's timeout and retention are other timers than the expiry, and a `PATCH` looked at neither.

## Fix

An expiry gets 409 if one of those would delete the actor sooner. The error names the time, and `setTimeout`.

## Test

    make test TESTS='-run TestAnExpiryThatASandbox ./test/clients'

## Cost

One more read for a change of an expiry.
