# NEW-152. A node that could not hide its processor's features joined any cluster

## How it showed

The audit's inventory called it G10. We found it by reading: all of our hosts can make `CPUID` fault.
On a host that cannot, a guest finds AVX-512 and the like, and would crash or get wrong registers back on another model.

## Cause

The cluster agreed on the features that guests are given, but nothing checked that a host could hide its others.

## Fix

The cluster now also agrees on the features that its first node exposes, which are none if it can make `CPUID` fault.
A node does not start if it lacks one of those, or if it would expose another. AVX-512 counts as another feature on another make of processor.
So a lone node, or a cluster of one model, still runs on hosts that can hide nothing.

## Test

    go test ./internal/sandbox/gvisor -run 'TestANodeStaysOutIfItsGuestsCouldNotMove|TestTheHostsProcessorIsDescribed'

The first checks the rule with made-up processors. No real host that lacks the ability was tried.

## Cost

A host that cannot make `CPUID` fault cannot join a cluster whose first node could, so start such a host first. The registry has one more key, `cpu-features-exposed`.

## Review

It was read, and no other model was tried. Nodes of one machine describe the same processor, so none keeps another out.
The agreement lasts as long as the registry, and nothing overrides it. So a cluster does not start on new hosts that lack `cpuid_fault`, unless its first node exposed the same features.
Nor does one that began on such a host start on a model that lacks any of its features, even to reboot its actors.
