"""The guest. Whatever it does is a note in a hash chain, in memory and in a file, and rewrites a block of each."""
import hashlib, json, os, threading, time
from datetime import datetime, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

BLOCK, CHANGING = 1 << 16, 24
lock, notes, timers, seeds, blocks = threading.RLock(), [], {}, {}, {}
me = {"actor": "", "epoch": 0}
disk = os.open("/tmp/blocks", os.O_RDWR | os.O_CREAT)


def fill(i, seed):
    seeds[i], blocks[i] = seed, hashlib.shake_128(seed.encode()).digest(BLOCK)
    os.pwrite(disk, blocks[i], i * BLOCK)


def note(what, **more):
    with lock:
        if not notes:  # These never change, so every descendant needs its first ancestor's packs.
            for i in range(CHANGING, CHANGING + 8):
                fill(i, f"secret {me['actor']} {i}")
        n = dict(me, what=what, n=len(notes), at=time.time(), id=os.urandom(6).hex(), after=notes[-1]["id"] if notes else "", **more)
        notes.append(n)
        with open("/tmp/notes", "a") as f:
            f.write(n["id"] + "\n")
        if what != "tick":
            fill(len(notes) % CHANGING, n["id"])
        print("note", n["actor"], n["epoch"], n["at"], n["id"], flush=True)
        return n


def intact():
    return open("/tmp/notes").read().split() == [n["id"] for n in notes] and all(
        hashlib.shake_128(seed.encode()).digest(BLOCK) == blocks[i] == os.pread(disk, BLOCK, i * BLOCK) for i, seed in seeds.items())


def wish(name, seconds, again=0, crash=0):
    at = time.time() + seconds
    timers[name] = dict(at=at, again=again, crash=crash)
    note("set", name=name, due=at)
    return f"{name}={seconds}s" if os.urandom(1)[0] & 1 else f"{name}={datetime.fromtimestamp(at + 1e-6, timezone.utc):%Y-%m-%dT%H:%M:%S.%fZ}"


def cancel(name):
    timers.pop(name, None)
    note("cancel", name=name)
    return name + "=off"


def fire(name):
    t = timers.get(name)
    wanted = bool(t) and time.time() >= t["at"]
    note("fire", name=name, wanted=wanted)
    if wanted:
        del timers[name]
        if t["crash"] and os.urandom(1)[0] < 100:
            os._exit(1)
        if t["again"]:
            return wish(name, 1, t["again"] - 1, t["crash"])


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_POST(self):
        url, h, timer = urlsplit(self.path), self.headers, None
        q = dict(parse_qsl(url.query))
        with lock:
            me.update(actor=h["Torpor-Actor"], epoch=int(h["Torpor-Epoch"]))
            out = note("request", key=h["Idempotency-Key"], attempt=h["X-Attempt"], seq=int(h["Torpor-Seq"]), port=self.server.server_port, timer=h["Torpor-Timer"])
        time.sleep(float(q.get("sleep", 0)))
        if url.path == "/ticks":
            return self.ticks(float(q["for"]))
        with lock:
            if url.path.startswith("/timers/"):
                timer = fire(url.path[8:])
            elif url.path == "/set":
                timer = wish(q["name"], float(q["in"]), int(q.get("again", 0)), int(q.get("crash", 0)))
            elif url.path == "/cancel":
                timer = cancel(q["name"])
            elif url.path == "/ghost":  # The timer's name says who made it, and when.
                timer = cancel(q["name"]) + ", " + wish(f"ghost-{me['epoch']}-{int(time.time() * 1000)}", 1)
            elif url.path == "/dump":
                out = dict(out, notes=notes, timers=timers, intact=intact())
            elif url.path == "/exit":
                os._exit(1)
            body = json.dumps(out).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        if timer:
            self.send_header("Torpor-Timer", timer)
        self.end_headers()
        self.wfile.write(body)

    def ticks(self, seconds):
        self.send_response(200)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        try:
            for _ in range(int(seconds * 5)):
                line = "note {actor} {epoch} {at} {id}\n".format(**note("tick")).encode()
                self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))
                time.sleep(0.2)
            self.wfile.write(b"0\r\n\r\n")
        except OSError:
            self.close_connection = True


threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 9090), Handler).serve_forever, daemon=True).start()
ThreadingHTTPServer(("", 8080), Handler).serve_forever()
