"""The outside server that the guests call. It records all that it gets and sends."""
import http.server, json, socketserver, ssl, threading, time
from collections import defaultdict
from rig import fresh, sh


def make_authority(folder):
    sign(folder, "ca", "-subj", "/CN=authority")
    return folder + "/ca.crt"


def sign(folder, name, *options):
    sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2",
       "-keyout", f"{folder}/{name}.key", "-out", f"{folder}/{name}.crt", *options).check_returncode()


class Model:
    """It has four ports: `plain`, `tls`, `secret` (which is TLS, with a header that the nodes add) and `sink` (which never answers)."""

    def __init__(self, c, host):
        self.c = c
        # These events are set, by turn, when its first call arrives and when its last call has been answered.
        self.begun, self.ended = defaultdict(threading.Event), defaultdict(threading.Event)
        # heard_at has, by turn, when its latest call arrived.
        self.heard_at = defaultdict(float)
        # on_call has, by turn, a function to run the moment that a call arrives.
        self.on_call = {}
        folder = c.folder
        sign(folder, "model", "-subj", "/CN=model", "-addext", "subjectAltName=IP:" + host, "-addext", "basicConstraints=CA:FALSE",
             "-CA", folder + "/ca.crt", "-CAkey", folder + "/ca.key")
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(folder + "/model.crt", folder + "/model.key")
        self.ports = {name: self.listen(host, name) for name in ("plain", "tls", "secret", "sink")}

    def listen(self, host, name):
        server = Server((host, 0), Sink if name == "sink" else Answerer)
        server.model, server.name = self, name
        self.c.spawn(server.serve_forever)
        return server.server_address[1]


class Server(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 256

    def finish_request(self, connection, address):
        try:
            if self.name in ("tls", "secret"):
                connection = self.model.tls.wrap_socket(connection, server_side=True)
            with connection:
                super().finish_request(connection, address)
        except OSError:  # The guest has gone. What it had sent is in the record.
            pass


class Answerer(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *args):
        pass

    def chunk(self, text):
        self.wfile.write(b"%x\r\n%s\r\n" % (len(text), text.encode()))

    def do_POST(self):
        model, length = self.server.model, int(self.headers["Content-Length"])
        body = self.rfile.read(length)
        if len(body) < length:
            return
        order = json.loads(body)
        ask, turn = order["note"], order["turn"]
        model.on_call.pop(turn, lambda: None)()
        model.c.log("call", seen=time.time(), note=ask, port=self.server.name, key=self.headers["X-Key"])
        model.heard_at[turn] = time.time()
        model.begun[turn].set()
        words = []
        try:
            time.sleep(order["think"])
            self.send_response(200)
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            for _ in range(order["words"]):
                words.append((time.time(), fresh()))
                self.chunk(words[-1][1] + "\n")
                time.sleep(order["pace"])
            self.wfile.write(b"4\r\nend\n\r\n0\r\n\r\n")
        finally:
            model.c.log("words", ask=ask["id"], words=words, end=time.time() if len(words) < order["words"] else words[-1][0])
        if ask["call"] == order["calls"] - 1:
            model.ended[turn].set()


class Sink(socketserver.StreamRequestHandler):
    def handle(self):
        connection = fresh()
        for text in self.rfile:
            if not text.endswith(b"\n"):
                return
            try:
                line = json.loads(text)
                intact = line.pop("padding").replace(line["id"], "") == ""
            except (ValueError, KeyError):
                line, intact = None, False
            self.server.model.c.log("upload", seen=time.time(), connection=connection, note=line, intact=intact)
