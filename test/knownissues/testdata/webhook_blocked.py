"""64 events that a receiver refuses keep every later event from being sent at all. With --control it refuses 60."""

import time

from rigs.script import CONTROL, Unable, main, until
from rigs.tenants import Cluster, Receiver


def test():
    refused = 60 if CONTROL else 64
    # The receiver answers 404 for actors that it does not know, and takes every other event.
    receiver = Receiver(lambda event: 404 if "scratch" in event["data"]["id"] else 204)
    with Cluster() as cluster:
        acme = cluster.admin.tenant("acme", limits={"allow_egress": [receiver.address]})
        acme.template("acme-app")
        acme.must("PUT", "/v1/webhook", {"url": receiver.url})
        acme.create("acme-first", "acme-app")
        if not until(lambda: receiver.taken, 20):
            raise Unable("the receiver got no event at all")
        acme.must("POST", "/v1/actors", {"template": "acme-app", "ids": [f"acme-scratch-{i}" for i in range(refused)]})
        time.sleep(3)
        acme.create("acme-customer", "acme-app")
        acme.must("DELETE", "/v1/actors/acme-customer")
        began = time.time()

        def later(events):
            return {e["type"] for e in events if e["data"]["id"] == "acme-customer"}

        until(lambda: len(later(receiver.taken)) == 2, 135)  # An event is to be tried at least once a minute.
        print("the webhook:", acme.must("GET", "/v1/webhook").text.strip())
        return len(later(receiver.taken)) == 2, (
            f"behind {refused} refused events, {len(later(receiver.tried))} of 2 later events were sent "
            f"in {time.time() - began:.0f} s, among {len(receiver.tried)} requests"
        )


main(test)
