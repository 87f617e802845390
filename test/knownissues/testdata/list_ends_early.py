"""While a tenant builds a template, the list of a token for its prefix ends early, and says that it is whole. With --control no build
runs.
"""

import os
import threading

from rigs.script import CONTROL, Unable, main, until
from rigs.tenants import Cluster


def test():
    with Cluster() as cluster:
        acme = cluster.admin.tenant("acme")
        acme.template("acme-os", "--agent")
        service = acme.new_token(prefix="acme-")
        acme.must("POST", "/v1/actors", {"template": "acme-os", "ids": [f"acme-user-{i:04}" for i in range(1000)]})
        acme.must("POST", "/v1/actors", {"template": "acme-os", "ids": [f"acme-user-{i:04}" for i in range(1000, 1500)]})
        context = cluster.temp + "/context"
        os.mkdir(context)
        with open(context + "/Dockerfile", "w") as file:
            file.write("FROM acme-os\nRUN sleep 15\n")
        build = threading.Thread(target=lambda: acme.attempt("template", "build", "acme-app", context))
        if not CONTROL:
            build.start()
            if not until(lambda: acme.must("GET", "/v1/actors?prefix=acme-torpor-build-").json["actors"], 60):
                raise Unable("the build made no actor")
        ids, after = [], ""
        for _ in range(100):
            page = service.must("GET", "/v1/actors?after=" + after).json
            ids += [actor["id"] for actor in page["actors"]]
            after = page["next"]
            if not after:
                break
        if not CONTROL:
            build.join()
        return len(ids) == 1500, f"of 1500 actors, the pages had {len(ids)} when next was empty"


main(test)
