"""A tenant that has no actors and no templates cannot be deleted while another tenant has an actor of a template that it once shared.
With --control the other tenant has no such actor.
"""

import time

from rigs.script import CONTROL, main
from rigs.tenants import Cluster


def test():
    with Cluster() as cluster:
        admin = cluster.admin
        acme, bolt = admin.tenant("acme"), admin.tenant("bolt")
        acme.template("acme-app")
        admin.torpor("template", "share", "acme-app")
        bolt.create("bolt-a", "acme-app")
        if CONTROL:
            bolt.must("DELETE", "/v1/actors/bolt-a")
        acme.must("DELETE", "/v1/templates/acme-app")
        usage = acme.usage("acme")
        listed = [t["name"] for t in admin.must("GET", "/v1/templates").json["templates"]]
        print(f"acme has {usage['actors']} actors and {usage['templates']} templates, and the admins' list of templates is {listed}")

        def delete():
            return admin.call("DELETE", "/v1/tenants/acme")

        deleted = delete()
        for _ in range(8):  # Copies are looked at once a minute.
            if not deleted.ok:
                time.sleep(10)
                deleted = delete()
        if deleted.ok and not CONTROL:
            bolt.run("bolt-a", "out = 1")
        return deleted.ok, f"the deletion of the empty tenant got {deleted}"


main(test)
