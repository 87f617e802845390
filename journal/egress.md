# Where a guest may connect

## The problem

A template could list only single hosts, and an allowed name could lead to any private address. So whoever owned an allowed name
could point it at the store, at another node, or at this node's public address. Agents also need `*.githubusercontent.com`, or simply the internet.

## Wildcards need a memory

A listed name has a made-up address that follows from the template's list. Names under a wildcard have no end, and a guest may look one
up, sleep for a week, and connect on another node. We did not build the first three of these; each fails on paper.

| option | why not |
|---|---|
| pass on real answers, and allow the addresses that were given out | needs a table too, and that one goes stale; and it allows every site at that address |
| one address for the whole wildcard, and find the name in the TLS hello or the Host header | SSH and databases send neither |
| a table in the node's memory, and a short TTL | a sleep can fall between the lookup and the connect, and the actor would not be intact |
| **a table that is saved in the checkpoint** | chosen |

The table goes in front of the kernel's state, and only if it is not empty, so no other guest pays for it. It keeps the 1,024 names last used,
which is at most 270 KB. It is taken after the guest has stopped, so it has all that the guest knows. A saved name is checked against the rules again at each connection.

With `*` there is nothing to hide, so the guest gets real addresses and a real "no such host", and needs no table.

## Who chose the address?

That is the one question. If the operator did, by writing an address, a line of `/etc/hosts` or a name that no stranger can own, it may be anything.
If the guest or a stranger's DNS did, it must be public, or listed, and never the cluster's.

- **This breaks something.** `db.example.com`, resolving to 10.1.2.3, used to work. Nothing tells it from an attack, so the address or its range must now be listed too. That is why ranges exist.
- **`/etc/hosts` is not trusted under a wildcard.** Debian puts the machine's own full name there, at 127.0.1.1, so `*.example.com` would have reached the node's loopback.
- **Public addresses of the cluster.** Each node and store server puts its interfaces' addresses in the record that it already has, so there is no new traffic. A node also asks its own kernel at each
  connection. An address that NAT gives a machine is on no interface. Only a cloud's metadata service knows it, so the operator must say: `--deny-egress`.

## A CDN behind an allowed name

Allowing `pypi.org` allowed every customer of its CDN, the attacker included: connect, and ask for another site. On port 443 the node now reads the TLS hello first,
with `crypto/tls`, so that a hello in pieces is no way round. It refuses what it cannot read. Letting such bytes through would not do, since a server skips
a warning that is sent before the hello. A hello with no name is refused too, for the CDN would then go by the Host header.

We left plain HTTP open. To close it, the node would have to parse every request on a connection, and follow upgrades, and CDNs serve on other ports as well. The documents say to give `:443`.

## The test

`TestReach` runs three nodes, each in a network namespace, inside one more that has no way out. The test holds every address that it attacks, and first checks that the
node itself can reach each. Or else a refusal would prove nothing. We took out, in turn or together, the list of the cluster's machines, the check of the hello and the saved table, and passed on all queries: each was caught.
