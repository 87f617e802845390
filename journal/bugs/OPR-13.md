# OPR-13. A growth counted false rollbacks for a sleeper whose node had once died

## How it showed

A model that tested the operator's tools found it. The lone node was killed, ran again, and was stopped in order. After the growth, a saved sleeper had 10¹² rollbacks.

## Cause

Its record still named the dead holder, and only a record with no holder was carried over.

## Fix

A growth whose catalog is proved whole, and names no log, ends such an incarnation as a router would. It counts one rollback only if the actor had unsaved work.

## Test

    go test ./internal/registry -run TestAGrowthCountsOnly

## Cost

None.
