# OPN-2. After a rewind, a running E2B sandbox stood still

A model that tested the operator's tools found it.

## How it showed

A job that noted the time each second noted nothing for 60 s after a rewind, though the sandbox was `running`.

## Cause

The node removed the wake timer after every halted incarnation. That suits only a reboot, whose caller boots the actor.

## Fix

The step that commits a rewind makes a background actor's wake timer due, and the node leaves it. The timer's service leaves a paused sandbox asleep.

## Test

    go test ./internal/registry -run TestARewindWakesAnActorThatWorksInTheBackground

## Cost

One wake after a rewind.
