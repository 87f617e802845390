# REC-8. A request with an issued token was refused long before its deadline

## How it showed

A model that checked a record of clients sent a request with a wait of 60 s to a router that was cut off from the registry. It was refused after 8.7 s, just as the link came back.

## Cause

It is that of [REC-4](REC-4.md). After the request had held up all others for 5 s, it counted as overtaken, though the one that passed it was for another actor.

## Fix

A request whose actor is known holds up no other actor's, and so is never overtaken.

## Test

    go test ./internal/gateway/listener -run TestARequestHoldsUpOnlyThoseForItsActor
    go test ./internal/gateway/api -run TestATokenThatWaits

## Cost

None.
