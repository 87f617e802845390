# Where a guest may connect

2027-01-04. Status: in use.

A template could allow only single hosts, and whoever owned an allowed name could point it at the cluster's own machines.
Now a template may list wildcards and ranges, an address that a stranger chose must be public, and the node checks the name in each TLS hello on port 443.
The price is that a name which resolves to a private address needs that address listed too. Plain HTTP to a CDN is still not checked.

    go test ./test/attack -run TestReach

## The problem

A template could list only single hosts, and an allowed name could lead to any private address. So whoever owned an allowed name
could point it at the store, at another node, or at this node's public address. Agents also need `*.githubusercontent.com`, or simply the internet.

## Wildcards need a table

The guest sees a listed name at [a made-up address](guest-network.md#names), which follows from the template's list. But there is no end to the names under a wildcard, and a guest may look one
up, sleep for a week, and connect on another node. We did not build the first three of these options, since each fails on paper.

| option | verdict |
|---|---|
| pass on real DNS answers, and allow the addresses that were given out | It needs a table too, which goes stale. It also allows every site at each address |
| give one address to the whole wildcard, and find the name in the TLS hello or the Host header | SSH and databases send neither |
| a table in the node's memory, and a short TTL | A sleep can fall between the lookup and the connect, and the actor would not be intact |
| **a table that is saved in the checkpoint** | We chose this |

In the checkpoint, the table goes in front of the kernel's state, and only if it is not empty, so no other guest pays for it. It keeps the 1,024 names last used,
which is at most 270 KB. It is taken after the guest has stopped, so it has all that the guest knows. A saved name is checked against the rules again at each connection.

With `*` there is nothing to hide, so the guest gets real addresses and a real "no such host", and needs no table.

## Who chose the address?

The rule depends only on who chose the address. The operator may have, by writing an address, a line of `/etc/hosts` or a name that no stranger can own. Then it may be any address.
If the guest or a stranger's DNS chose it, the address must be public or listed, and never the cluster's.

- **This breaks something.** `db.example.com`, resolving to 10.1.2.3, used to work. Nothing tells it from an attack, so the address or its range must now be listed too. That is why ranges exist.
- **`/etc/hosts` is not trusted under a wildcard.** Debian puts the machine's own full name there, at 127.0.1.1, so `*.example.com` would have reached the node's loopback.
- **Public addresses of the cluster.** Each node and store server puts its interfaces' addresses in the record that it already has, so there is no new traffic. A node also asks its own kernel at each
  connection. An address that NAT gives a machine is on no interface. Only a cloud's metadata service knows it, so the operator must say: `--deny-egress`.

## A CDN behind an allowed name

Allowing `pypi.org` allowed every customer of its CDN, the attacker included: a guest could connect, and then ask for another site. On port 443 the node now reads the TLS hello first.
It uses `crypto/tls` for that, so that a hello in pieces is no way round. It refuses bytes that it cannot read as a hello. Letting such bytes through would not be safe, since a server skips
a warning that is sent before the hello. A hello with no name is refused too, because the CDN would then go by the Host header.

We left plain HTTP open. To close it, the node would have to parse every request on a connection, and follow upgrades, and CDNs serve on other ports as well. The documents say to give `:443`.

## The test

`TestReach` runs three nodes, each in a network namespace, inside one more that has no way out. The test holds every address that it attacks, and first checks that the
node itself can reach each, since a refusal would otherwise prove nothing. We broke the code in four ways, in turn or together, and the test caught each.
We took out the list of the cluster's machines, the check of the hello and the saved table, and we passed on all DNS queries.
