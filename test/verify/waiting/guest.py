"""A guest that works like a coding agent: it calls a model, and runs a tool between two calls.

Everything that it does is a dated note in a chain. A rollback takes the chain back, so the chain at the end shows what lasted.
When it only waits, it has no timer, and so no reason to run.
"""
import hashlib, http.client, http.server, json, os, re, socket, ssl, threading, time

HOST = os.environ["MODEL_HOST"]
PORTS = json.loads(os.environ["MODEL_PORTS"])
TRUST = ssl.create_default_context(cafile="/model-ca.crt")
TRUST.load_verify_locations("/usr/local/share/ca-certificates/torpor-egress.crt")

lock = threading.Lock()
notes = []
ballast = []
last_request = None


def nonce():
    return os.urandom(6).hex()


def note(what, **details):
    """Adds a note. Returns it with some of its ancestors, so that the judge can tell where a lost branch began."""
    with lock:
        before = time.monotonic()
        entry = dict(details, what=what, id=nonce(), made=time.time(), monotonic=[before, time.monotonic()], request=last_request)
        notes.append(entry)
        heights = [len(notes) - 2 ** i for i in range(len(notes).bit_length())]
        return dict(entry, ancestors=[(h, notes[h]["id"]) for h in heights])


def compute(seconds):
    """Spins until it has had the processor for so long. Returns the stretches in which it ran with no gap of 5 ms."""
    stretches = []
    start = last = time.time()
    while seconds > 0:
        now = time.time()
        if now - last > 0.005:
            stretches.append((start, last))
            start = now
        else:
            seconds -= now - last
        last = now
    return [s for s in stretches + [(start, last)] if s[1] - s[0] > 0.02]


def connect(transport):
    if transport == "plain":
        return http.client.HTTPConnection(HOST, PORTS[transport])
    return http.client.HTTPSConnection(HOST, PORTS[transport], context=TRUST)


def call_once(connection, order, call, tell, on_sent):
    ask = note("ask", actor=order["actor"], turn=order["turn"], call=call)
    try:
        connection.request("POST", "/call", json.dumps(dict(order, note=ask)).encode(), {"X-Key": "placeholder"})
        on_sent()
        answer = connection.getresponse()
        if answer.status != 200:
            raise OSError(answer.read())
        while (word := answer.readline().decode()) != "end\n":
            if not word.endswith("\n"):
                raise OSError("the answer was cut short")
            tell(note("word", ask=ask["id"], word=word.strip()))
        answer.read()
    except (OSError, http.client.HTTPException) as err:
        note("failed", ask=ask["id"], error=repr(err))
        connection.close()
        return False
    note("answered", ask=ask["id"])
    return True


def run_turn(order, tell=lambda entry: None, on_sent=lambda: None):
    """Makes the turn's calls. It tries each again until it is answered, as the models' SDKs do."""
    connection = connect(order["transport"])
    for call in range(order["calls"]):
        while not call_once(connection, order, call, tell, on_sent):
            time.sleep(0.2)
        if not order["keep_alive"]:
            connection.close()
        compute(order["tool"])
    connection.close()
    note("finished", turn=order["turn"])


def talk(order, tell):
    """Sends notes to its client and to the server at once. Some of the server's are large, so that several are at the gate together."""
    with socket.create_connection((HOST, PORTS["sink"])) as sink:
        for n in range(order["lines"]):
            line = note("line", actor=order["actor"], turn=order["turn"], n=n)
            padding = line["id"] * (20000 if n % 10 == 0 else 1)
            tell(line)
            sink.sendall(json.dumps(dict(line, padding=padding)).encode() + b"\n")
            time.sleep(0.05)


def block(i):
    return hashlib.shake_128(b"%d" % i).digest(1 << 10) * 1024


def keys_in_memory():
    """Returns everything in this process's memory that looks like one of the secrets."""
    found = set()
    for line in open("/proc/self/maps").readlines():
        addresses, rights = line.split()[:2]
        start, end = (int(a, 16) for a in addresses.split("-"))
        if rights.startswith("rw"):
            with open("/proc/self/mem", "rb", 0) as memory:
                try:
                    found.update(re.findall(rb"key-[0-9]+-[0-9a-f]{10}", os.pread(memory.fileno(), end - start, start)))
                except OSError:  # The range has been unmapped meanwhile.
                    pass
    return [key.decode() for key in found]


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *args):
        pass

    def do_POST(self):
        global last_request
        order = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        order["actor"] = self.headers["Torpor-Actor"]
        last_request = self.headers["Idempotency-Key"]
        note("request", actor=order["actor"], seq=int(self.headers["Torpor-Seq"]))
        getattr(self, self.path[1:])(order)

    def answer(self, **body):
        body["asks"] = [n["id"] for n in notes if n["what"] == "ask"]
        text = json.dumps(dict(body, note=note("respond"))).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(text))
        self.end_headers()
        self.wfile.write(text)

    def stream(self, work, order):
        """Sends the work's notes as they are made. The work goes on if the client hangs up."""
        def send(text):
            try:
                self.wfile.write(b"%x\r\n%s\r\n" % (len(text), text))
            except OSError:
                self.close_connection = True
        self.send_response(200)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        work(order, lambda entry: send(json.dumps(entry).encode() + b"\n"))
        send(b"")

    def poke(self, order):
        self.answer()

    def streamed(self, order):
        self.stream(run_turn, order)

    def blocking(self, order):
        run_turn(order)
        self.answer()

    def background(self, order):
        """Answers once its first call has begun. Before that it would be idle, and could rightly be put to sleep."""
        sent = threading.Event()
        threading.Thread(target=run_turn, args=[order], kwargs=dict(on_sent=sent.set)).start()
        sent.wait()
        self.answer()

    def later(self, order):
        self.answer()
        time.sleep(order["delay"])
        run_turn(order)

    def tick(self, order):
        self.answer()
        while True:
            time.sleep(order["every"])
            note("tick")

    def talk(self, order):
        self.stream(talk, order)

    def build(self, order):
        self.answer(stretches=compute(order["seconds"]))

    def grow(self, order):
        ballast[:] = [block(i) for i in range(order["mib"])]
        self.answer()

    def crash(self, order):
        os._exit(1)

    def audit(self, order):
        intact = all(b == block(i) for i, b in enumerate(ballast))
        ballast.clear()
        self.answer(notes=list(notes), intact=intact, keys=keys_in_memory())


server = http.server.ThreadingHTTPServer(("", 8080), Handler)
server.handle_error = lambda *args: None
server.serve_forever(poll_interval=None)
