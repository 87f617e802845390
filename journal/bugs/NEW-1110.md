# NEW-1110. A check of the store trusted what a stopped check had read

## How it showed

It was found by reading. For a day after `torpor store check` was interrupted, the next one passed actors that had been damaged in between.

## Cause

A check took up any results that the registry had under its name.

## Fix

The command ends a check that began before it did, unless it is given `--resume`. A shorter life for results would only have narrowed the gap. The proofs of a retirement still resume.

## Test

    go test ./internal/service/upkeep -run TestANewCheckFindsWhatWasDamagedAfterAStoppedOne

## Cost

An operator who forgets `--resume` loses the progress. The two starts are compared by the clocks of the machines that ran the commands.
