# Labels, expiry and events

2027-01-08. Status: in use.

A host could not find its customers' actors, have them deleted in time, or hear of a crash without polling each one.
Labels and an expiry are now keys beside the record, and an event is a key that is written with what it tells of. One node sends those to webhooks.
An actor with none of these costs no key. [tenants](tenants.md) has the figures.

    go test ./test/front -run 'Filters|Webhook'

## Labels

In the record, labels would be rewritten by every step, and only the holder could change them. So they have a key of their own, and one in an index for each label.
Filters on the template, the state and the last use have no index, which every wake would have to write. They look at one page for each call, as `build` already did.
A filter with an empty value is refused, since a script that lists and deletes would otherwise delete everything.

## Expiry

It is the timer that E2B's timeouts use. Our first version never fired: the service clock ran only while some E2B sandbox existed. It now also runs while an actor has an expiry.

There is no expiry after a time of idleness. The record's last use lags a running actor, so the timer could delete one that had just been sent a request. `unused_for` finds such actors instead.

## Events

| option | why not |
|---|---|
| Send from the router, after the call | A crash between the write and the send loses the event. Nobody sends one for a timer. |
| Follow the registry's history | It is compacted, so a receiver that is down for long loses events. The follower would also get every step of every actor. |
| A key in the same transaction (chosen) | It is one more write for each 64 events, to forget them. |

Wakes and sleeps have no events, since a wake from RAM must not write to the registry. Events are sent only once the catalog has them, so no rebuild undoes one.
They are not ordered: one that a receiver refuses would hold up all the others.

A webhook that is down for good would fill the registry. To refuse its tenant's creations would lose nothing, but would turn a broken receiver into an outage, and could not refuse deletions.
So the oldest events beyond 100,000 are dropped, and counted.
