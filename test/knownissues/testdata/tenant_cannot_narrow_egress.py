"""A tenant whose limit is `*` may give an actor the whole internet, and is refused one public host. With --control its limit lists that
host too.
"""

from rigs.script import CONTROL, main
from rigs.tenants import Cluster


def test():
    with Cluster() as cluster:
        acme = cluster.admin.tenant("acme", **({"limits": {"allow_egress": ["*", "api.example.com:443"]}} if CONTROL else {}))
        acme.template("acme-open", "--allow-egress", "*")
        acme.create("acme-a", "acme-open")
        made = acme.derive("acme-narrow", "acme-open", allow_egress=["api.example.com:443"])
        patched = acme.call("PATCH", "/v1/actors/acme-a", {"allow_egress": ["api.example.com:443"]})
        return (
            made.ok and patched.ok,
            f"a template for one public host got {made.status}, and a PATCH from * to that host got {patched!r:.120}",
        )


main(test)
