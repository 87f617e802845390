# NEW-750. Calls dropped the fields and parameters that they did not know, and reported success

## How it showed

A trial as a new user found it. A fork with `"allow_egress": []` got 201, and could reach everything. A `PUT` with `allowEgress` did too.
`GET /v1/actors?prefix=x` listed every actor, so a script that cleans up by prefix would have deleted them all.

## Cause

Each handler decoded its own body. Two refused unknown fields, and five did not. None looked at the parameters that it did not ask for.

## Fix

Each call lists what it takes where it is added to the table, and one check refuses the rest before the handler runs. A test compares those lists with `openapi.yaml`.
Every JSON body goes through one function. A fork now takes limits, and the list takes `prefix`.

| option for JSON | what it lets through |
|---|---|
| `encoding/json` with `DisallowUnknownFields` | A name in another case, a name that comes twice, a second value after the first, and bytes that are not UTF-8, which it replaces. |
| `encoding/json/v2` that ignores case | It also ignores `_` and `-`, so `allowEgress` would be a second spelling for good. |
| `encoding/json/v2` with `RejectUnknownMembers` (chosen) | Only `null`, which it takes for a field that is left out. |

For `allow_egress` that is the unsafe reading, since Go writes `null` for an empty list that is nil. So `null` is refused for the two lists.
A parameter with no `=` is refused too, since `?rescue` was taken for `rescue=false`.
A call that takes no body accepts `{}` and `null`. They ask for nothing, and one of our own tests sends `null` with each pause.
E2B's API has its own check, and answers 501 as its SDK expects.

A fork's limits are checked by whoever makes it, against the record that is copied. A check at the API could be overtaken by a `PATCH` of the source.

## Test

    go test ./test/front -run 'TestEveryCallRefuses|TestACallRefusesWhat|TestAListKeeps|TestAForkTakesLimits'

## Cost

A program that sent a field which did nothing, or a name in another case, now gets 400. Requests for a guest are not touched.
