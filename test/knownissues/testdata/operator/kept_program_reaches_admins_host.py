#!/usr/bin/env python3
"""XRB-3. An admin makes a template for a tenant, with one fixed program, no guest agent, and a private host that the tenant may not name.
The tenant may not rescue its actors. It must not get its own program to that host by a rebase onto that template which keeps the program's path.

The control keeps another path. With `secret`, the template has an admin's secret too."""
import sys

from rig import CONTROL, HERE, ROOT, Cluster, Mock, main, need, say

SERVES = "import http.server as s; s.HTTPServer(('', 8080), s.BaseHTTPRequestHandler).serve_forever()"
CALLS = f"import urllib.request as u; u.urlopen('http://{Mock.HOST}/chosen-by-the-tenant', timeout=5); "


def test():
    mock = Mock()
    c = Cluster()
    c.alone()
    with open(c.folder + "/main.py", "w") as f:
        f.write(SERVES)
    c.torpor("tenant", "create", "acme")
    need(c.call("PUT", "/v1/secrets/key", {"value": "k"}).status < 300, "the secret was not set")
    header = ["--egress-header", Mock.HOST + "=X-Api-Key: ${secrets.key}"] if "secret" in sys.argv else []
    files = "--rootfs", ROOT + "/build/python.tar", "--disk", "512MiB"
    c.torpor("template", "create", "acme-fixed", *files, "--allow-egress", Mock.HOST, *header, "--copy", c.folder + "/main.py:/main.py", "--", "python3", "/main.py")
    c.must("PUT", "acme-1", {"template": "acme-fixed"})

    c.token = c.env["TORPOR_TOKEN"] = c.torpor("token", "create", "--tenant", "acme").stdout.strip()
    need(c.call("POST", "/v1/actors/acme-1/reboot?rescue=true").status == 403, "the tenant may rescue the actor")
    c.torpor("template", "create", "acme-own", *files, "--copy", HERE + "/guest.py:/main.py", "--", "python3", "/main.py", "")
    need(c.call("PUT", "/v1/actors/acme-3", {"template": "acme-own", "allow_egress": [Mock.HOST]}).status == 403, "the tenant may name that host")
    c.create("acme-2", f"open('/main.py', 'w').write({CALLS + SERVES!r})", "acme-own")
    rebase = c.rebase("acme-2", "acme-fixed", "/tmp" if CONTROL else "/main.py")
    say(rebase)
    return not mock.calls, f"the tenant's rebase got {rebase.status}, and its own program sent the admin's private host {mock.calls}"


main(test)
