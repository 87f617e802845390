# KJ-23. A token for the prefix `bob-` got the memory of actor `bob` once that was rebased

## How it showed

A model that tested the guards between customers listed the rebase's snapshot with that token, made an actor of it, read its memory, and deleted it.

## Cause

The snapshot's name is the actor's id and a suffix, and only the name was checked. Each API had its own copy of that check.

## Fix

A rebase's snapshot needs a token that allows its actor too, to be used, listed or deleted. It is known by the form of its name, so stored ones are covered. The first try compared the name with the call's key, and failed as soon as names were drawn otherwise. Both APIs ask the token one question.
A rebase may be meant to take a secret away. So a token that may not rewind to that snapshot may not make an actor of it either, if it has another owner's secrets.

## Test

    go test ./test/backup -run TestARebasesSnapshotIsOnlyForTokensThatAllowItsActor

## Cost

A snapshot that somebody has named in just that form, after its own actor, is treated alike.
