"""A tenant whose limit on disk is under 16 GiB cannot upload one empty file for a COPY of E2B's Template.build. With --control the limit
is 16 GiB.
"""

import io
import tarfile

from rigs.script import CONTROL, main
from rigs.tenants import Cluster, GiB


def test():
    with Cluster() as cluster:
        acme = cluster.admin.tenant("acme", limits={"disk": (16 if CONTROL else 10) * GiB})
        files = io.BytesIO()
        with tarfile.open(fileobj=files, mode="w:gz") as tar:
            tar.addfile(tarfile.TarInfo("empty"))
        link = acme.must("GET", "/templates/acme-app/files/abc").json["url"]
        answer = acme.call("PUT", link[link.index("/templates/") :], files.getvalue())
        return answer.ok, f"the upload of one empty file got {answer}"


main(test)
