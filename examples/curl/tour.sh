#!/bin/sh
# Torpor's API with nothing but curl. See README.md.
set -eu
actor=${TORPOR_URL:?see README.md}/v1/actors/curl-$$

# The token goes through stdin, where other users cannot see it.
api() { echo "Authorization: Bearer $TORPOR_TOKEN" | curl --silent --show-error --header @- --header 'Torpor-Wait: 2m' "$@"; }
# ok fails on an error, and shows it.
ok() { api --fail-with-body "$@"; }

ok -X PUT "$actor" -d '{"template": "tally"}' -o /dev/null -w 'created: %{http_code}\n'

# A request wakes the actor. With an id, it is safe to send again: it runs once.
ok -X POST "$actor/http/add" -H 'Idempotency-Key: order-1' -w ' from %header{torpor-woke-from}\n'
ok -X POST "$actor/http/add" -H 'Idempotency-Key: order-1' -w ' again, replayed: %header{torpor-replayed}\n'

# Save it, and drop every cached copy. It comes back with its memory.
ok -X POST "$actor/pause?drop=true" -o /dev/null -w 'paused: %{http_code}\n'
ok -X POST "$actor/http/add" -H 'Torpor-Durable: true' -w ' from %header{torpor-woke-from}\n'

# A crash is never silent. Say which rollback count you expect, and nothing is delivered once that has changed.
api -X POST "$actor/http/crash" -o /dev/null -w 'crash: %{http_code} %header{torpor-error}\n'
api "$actor/http/" -H 'Torpor-Expect-Rollbacks: 0' -o /dev/null -w 'unaware: %{http_code} %header{torpor-error}\n'
ok "$actor/http/" -w ' was durable, rollbacks: %header{torpor-rollbacks}\n'

ok -X DELETE "$actor" -w 'deleted: %{http_code}\n'
