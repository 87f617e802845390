# DAS-3. "Latest wakes" showed an older wake as the latest

## How it showed

A model that tested the dashboard found it. An actor woke on one node and then on another, which stopped. The page gave the first wake as the latest.

## Cause

Only the node of a wake has its times, in RAM, and a node that gave none was left out in silence.

## Fix

The timeline's `untimed_on` names each node that gave no times for a recent stay, and the page says that the list may not be the latest. To store the times was rejected in [the design's entry](../dashboard-trouble.md).

## Test

    go test ./test/dashboard -run TestDashboard

## Cost

None.
