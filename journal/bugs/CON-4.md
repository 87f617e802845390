# CON-4. The clients took a load balancer's 502 for the actor's answer

## How it showed

A model that tested the clients found this. A router behind a balancer was killed. `call` said that the actor had answered 502, though the guest had taken the order.

## Cause

Any answer with no `Torpor-Error` counted as the guest's.

## Fix

A 5xx that has neither that header nor `Torpor-Epoch` counts as `unconfirmed`, in the one function that all the Go clients and the command line use. So it is repeated under its id, its series is ended, and a call that is given up says that its outcome is unknown.

## Test

    go test ./client -run Balancer

## Cost

None.
