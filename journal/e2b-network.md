# A network for one E2B sandbox

2027-01-08. Status: in use.

`allowInternetAccess`, `allowOut` and `denyOut` got 501 unless they repeated the template. They are now a filter, which the node applies after the template's rules.
It can only take away, so any API key that owns the sandbox may set it. It is stored among the entries of `allow_egress`, so no record or message has changed.

    go test ./internal/sandbox/network ./test/e2b/packages -run 'AFilter|Packages/options'

## The options

Only the last was built, so there are no numbers to compare.

- **Write `allowOut` into `allow_egress`.** That was the first guess, and it is a hole. A host that `allow_egress` names outright may be a private one, so a tenant could have reached the cluster's own network.
  It also cannot express `denyOut`, and a tenant could never widen the list again.
- **A field of its own** in the limits, the spec, the record and the nodes' messages. It is the cleanest, but forks, snapshots and every copy of a record would each have to carry it, and one that forgot would open the network.
- **Marked entries in `allow_egress`.** Whatever carries the list carries the filter. A node that does not know the marks refuses the list, so it fails closed.
  The cost is that Torpor's own API shows those entries, and that a `PATCH` of the list drops them.

## What a filter by address would miss

- **DNS.** With every address denied, a lookup of a name of the guest's choice still carries data out. E2B's sandboxes ask 8.8.8.8, so programs for E2B already say whether they want lookups, by allowing or denying that address. We follow that.
- **Names.** A connection to a real address does not say which name was meant. An excepted name gets a made-up address, as a listed one does.
- **Shared addresses.** An allowed name may be at a CDN. The TLS hello is checked, unless the address passes by itself.
- **IPv6.** The node may dial a name by IPv6, which no entry of `denyOut` covers. With any `denyOut`, only excepted names are dialled so.

A guest that looked a name up before `updateNetwork` has its real address for up to 30 s, and is refused until it asks again.
