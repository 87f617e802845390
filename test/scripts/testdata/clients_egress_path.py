#!/usr/bin/env python3
"""Fails if a request to a host that has an egress header reaches its server with another path than the guest sent.

With the argument "control" the host has no egress header. The server is on this machine's loopback.
"""
import http.server
import os
import ssl
import subprocess
import sys
import tempfile
import threading

sys.dont_write_bytecode = True
from promises_rig import Cluster

PATH = "/projects/team%2Fapp/branches/fix%2Fa|b"
paths = []


class Handler(http.server.BaseHTTPRequestHandler):
    def do_DELETE(self):
        paths.append(self.path)
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


with tempfile.TemporaryDirectory() as folder:
    certificate, key = folder + "/certificate", folder + "/key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate, "-subj", "/CN=test",
                    "-addext", "subjectAltName=IP:127.0.0.1"], check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = certificate  # The node then trusts the server.
    server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    host = f"127.0.0.1:{server.server_port}"
    with Cluster(nodes=1) as cluster:
        assert cluster.call("PUT", "/v1/secrets/key", {"value": "sk-0123456789"})[0] == 201
        header = [] if "control" in sys.argv else ["--egress-header", host + "=X-Key: ${secrets.key}"]
        cluster.torpor("template", "create", "box", "--rootfs", "build/rootfs.tar", "--agent", "--allow-egress", host, *header)
        cluster.torpor("actor", "create", "work", "--template", "box")
        cluster.torpor("actor", "exec", "work", "--", "curl", "-fsSk", "-X", "DELETE", "-H", "Host: " + host,
                       f"https://169.254.7.1:{server.server_port}{PATH}")
print(f"The guest sent {PATH}, and the server got {paths}.")
sys.exit(paths != [PATH])
