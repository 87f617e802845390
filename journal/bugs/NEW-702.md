# NEW-702. deploy.md said that `--deny-egress` denies more than it does

## How it showed

A test of upgrades ran with `--deny-egress 0.0.0.0/0,::/0`, and its guest reached a mock server whose address its template named.
sandbox.md allowed that, but deploy.md said that the flag then denies every address.

## Cause

The flag adds to the addresses of the cluster's machines. No wildcard, range or public name leads to those, but an entry that names one host outright does. deploy.md left the exception out.

## Fix

We kept the behaviour, and corrected the document and the flag's help.

| option | verdict |
|---|---|
| The flag wins over every entry. | A template that names the cluster's load balancer, as sandbox.md allows, would lose it. So would "deny everything but what I name", which is the flag's best use. |
| The flag wins if it names the same single address. | That breaks the same template, since a load balancer is one address. |
| **An entry that names one host wins.** | Both are an admin's own words, and the narrower holds. |

That is safe by default because nobody else can write such an entry. Only an admin makes a template. Another token may only keep or drop the entries that an actor has, and E2B's `allowOut` must say what is so already.
An operator who does not trust the admins' templates needs the node's firewall, which applies to every guest's connection.

## Test

    go test ./internal/sandbox/network -run TestADeniedAddressIsReachedOnlyByAnEntryThatNamesIt

It passed before, since only the words were wrong.

## Cost

None.
