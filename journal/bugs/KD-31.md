# KD-31. The catalog stops if three of its five servers fail at once (open)

## How it showed

It was known from [the design](../catalog-servers.md). With eight real store servers, three of the five were killed, and the catalog could not be moved to the others. With two killed, the move took 2.6 s.

## Cause

A put is confirmed by three of the five. So the three that failed may have the only copies of the last changes.

## Fix

None is possible with three copies: to go on without them would lose confirmed changes. More copies would make it rarer, and would change the stored format. That was not built.

[The mends for outages](../outages-make-no-work.md) make the wait cheaper, and no shorter. To confine it would take several cells, each with a catalog of its own.

## Test

    HEAVY_KNOWN_BUGS=1 go test ./internal/catalog -run TestTheCatalogOutlivesThreeOfItsServersThatFailAtOnce -v

## Cost

None.
