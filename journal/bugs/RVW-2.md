# RVW-2. A damaged fallback kept a sound actor hot, and failed its backups

## How it showed

A model that reviewed the fallbacks found it. It flipped one bit in a pack that only a fallback named. Every move then failed, and backups and restores named the actor as not whole.

## Cause

A move rewrites the head and the fallbacks as one piece of work. A backup gave a fallback the name of its actor.

## Fix

After a move has met damage, it reads the head and each fallback by itself. If the head is sound, it gives up the fallbacks that the store has lost, and tries again. The bucket's word is not taken for a loss.
A backup names a fallback as one. Its summary lists those that it could not read, and a check, a prune and a restore do without just those. Later damage to a fallback in the destination is still reported.

## Test

    go test ./internal/service/cooling -run DamagedFallback && sudo go test ./test/cold -run ColdFallbacks

## Cost

A move that meets damage reads the actor once more for each checkpoint.

## Review

A model that tested the fix found that a backup of format 7 which lacked a fallback's manifest stopped a prune (RWS-3). Its summary names the actor, and the prune looked only for the fallback's name. It now accepts either.

    go test ./internal/backup -run Format7
