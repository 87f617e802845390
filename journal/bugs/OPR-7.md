# OPR-7. `backup create` hid a damaged manifest in its destination

## How it showed

A model that tested the operator's tools found it. A sleeper's last pack was cut short in the destination. Each new backup was listed as whole, and could not restore that actor.

## Cause

The copier fell back on the cluster's manifest, dropped the error, and then skipped the pack because it was listed.

## Fix

A pack whose manifest cannot be read in the destination is read whole, and replaced, as with `--reread`.

## Test

    go test ./test/backup -run TestDamageInADestinationIsNamedAndMended

## Cost

None.
