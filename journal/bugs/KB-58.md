# KB-58. Growing actors take freed room before a save that has waited (open for buckets)

## How it showed

A model that compared the documents with the promises found it. See [NEW-126](NEW-126.md). Its other id is KE-11.

## Cause

On store servers a save of under 32 MiB had no claim to room. In a bucket no save has one.

## Fix

On store servers, a small save has a claim once it has waited for 15 s.

A bucket stays as it was. A claim may count only while its save would fit, or one large actor would stop all others. A bucket does not say how much room it has, so only the save's next try can show that.
The cases of a save that fits only when compressed, and of saves that begin together, were not tried.

## Test

    go test ./internal/storage/checkpoint -run HasWaited

## Cost

Later saves can be refused until such a save's next try.
