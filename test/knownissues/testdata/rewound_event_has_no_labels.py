"""The event actor.rewound has no labels and no expiry. With --control the event is actor.deleted."""

from rigs.script import CONTROL, Unable, main, until
from rigs.tenants import Cluster, Receiver


def test():
    receiver = Receiver()
    with Cluster() as cluster:
        admin = cluster.admin
        admin.template("app")
        admin.must("PUT", "/v1/webhook", {"url": receiver.url})
        admin.create("a", "app", labels={"customer": "42"}, ttl="1h")
        admin.run("a", "out = 1")
        admin.must("POST", "/v1/actors/a/snapshot", {"name": "a-ready"})
        if CONTROL:
            admin.must("DELETE", "/v1/actors/a")
        else:
            admin.must("POST", "/v1/actors/a/rewind", {"snapshot": "a-ready"})
        wanted = "actor.deleted" if CONTROL else "actor.rewound"

        def found():
            return [event["data"] for event in receiver.taken if event["type"] == wanted]

        if not until(found, 20):
            raise Unable("no event came")
        data = found()[0]
        return "labels" in data and "expires" in data, f"{wanted} has labels {data.get('labels')} and expires {data.get('expires')}"


main(test)
