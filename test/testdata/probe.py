"""A guest that reports what it is sent, and misbehaves on request.

Each request but /log is noted in memory and in a file. The query says what else to do:

    sleep=S      wait S seconds before answering      status=N   answer with that status
    header=K:V   add a response header                size=N     answer with N random bytes
    until=NOTE   wait for that note before answering  keep=N     keep N random MiB, and read them all
    after=S      note "after" S seconds from now      crash=HOW  "exit", exit "later" or on "waking", or eat "memory"
    compute=1    start a process that never blocks, and that writes /tmp/done once /tmp/stop exists

The first call of a timer named "fatal" ends it.
"""
import base64
import hashlib
import http.server
import json
import os
import subprocess
import threading
import time
import urllib.parse
import zlib

boot = os.urandom(8).hex()
notes = []
kept = []
unanswered = 0  # requests that have not begun their response
lock = threading.Condition()


def note(text):
    with lock, open("/tmp/notes", "a") as f:
        notes.append(text)
        print(text, file=f)
        lock.notify_all()


def await_note(text):
    with lock:
        lock.wait_for(lambda: text in notes)


def exit_on_waking():
    """The monotonic clock stands still while there is no sandbox, and the other does not."""
    def slept():
        before = time.monotonic()
        return time.time() - before, time.monotonic() - before
    start, _ = slept()
    note("watching")
    while True:
        now, doubt = slept()
        if now - doubt > start + 1:
            os._exit(5)
        time.sleep(0.001)


def noted():
    with lock, open("/tmp/notes", "a+") as f:
        f.seek(0)
        return {"notes": list(notes), "filed": f.read().splitlines()}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def __getattr__(self, name):
        if name.startswith("do_"):
            return self.serve
        raise AttributeError(name)

    def body(self):
        if self.headers.get("Transfer-Encoding") != "chunked":
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b""
        while size := int(self.rfile.readline(), 16):
            body += self.rfile.read(size + 2)[:-2]
        self.rfile.readline()
        return body

    def begin(self, status, *headers):
        global unanswered
        with lock:
            unanswered -= 1
        self.send_response(status)
        for header in list(headers) + self.query.get("header", []):
            self.send_header(*header.split(":", 1))
        self.end_headers()

    def arg(self, name, default=None):
        return self.query.get(name, [default])[0]

    def serve(self):
        global unanswered
        with lock:
            unanswered += 1
            overlap = unanswered > 1
        url = urllib.parse.urlsplit(self.path)
        self.query = urllib.parse.parse_qs(url.query)
        body = self.body()
        if url.path != "/log":
            note(url.path[1:])
        if url.path == "/timers/fatal" and self.headers["Idempotency-Key"].endswith("-0"):
            os._exit(4)
        if url.path == "/timers/stuck" and self.headers["Idempotency-Key"].endswith("-0"):
            with lock:
                unanswered -= 1  # the runtime will give this call up, so later ones do not overlap it
            print("the call is stuck", flush=True)
            self.close_connection = True
            try:
                return self.rfile.read()  # the next request waits for this handler, so it ends with its connection
            except OSError:
                return
        if self.arg("say"):
            print(self.arg("say"), flush=True)
        time.sleep(float(self.arg("sleep", 0)))
        if self.arg("until"):
            await_note(self.arg("until"))
        if self.arg("compute"):
            subprocess.Popen("until [ -e /tmp/stop ]; do :; done; echo stopped >/tmp/done", shell=True)
        if self.arg("after"):
            threading.Timer(float(self.arg("after")), note, ["after"]).start()
        if self.arg("crash") == "exit":
            os._exit(3)
        if self.arg("crash") == "later":
            threading.Timer(3, os._exit, [3]).start()
        if self.arg("crash") == "waking":
            threading.Thread(target=exit_on_waking, daemon=True).start()
            await_note("watching")
        while len(kept) < int(self.arg("keep", 0)):
            data = os.urandom(1 << 8) * (1 << 12) if self.arg("text") else os.urandom(1 << 20)
            kept.append((data, zlib.crc32(data)))
        assert all(zlib.crc32(data) == crc for data, crc in kept)
        hoard = []
        while self.arg("crash") == "memory":
            hoard.append(b"x" * (16 << 20))

        if url.path == "/events":
            return self.events()
        if url.path == "/unframed":
            return self.unframed()
        if url.path == "/socket":
            return self.websocket()
        out = noted() | {
            "boot": boot, "random": os.urandom(8).hex(), "overlap": overlap,
            "method": self.command, "uri": self.path, "sha256": hashlib.sha256(body).hexdigest(),
            "header": {k.title(): self.headers.get_all(k) for k in self.headers},
        }
        if url.path == "/sh":
            p = subprocess.run(body, shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            out |= {"output": p.stdout.decode(errors="replace"), "exit": p.returncode}
        out = os.urandom(int(self.arg("size"))) if self.arg("size") else json.dumps(out).encode()
        self.begin(int(self.arg("status", 200)), f"Content-Length:{len(out)}")
        if self.command != "HEAD":
            self.wfile.write(out)

    def events(self):
        """Sends numbered events until a later request is noted as "stop"."""
        self.begin(200, "Content-Type:text/event-stream", "Transfer-Encoding:chunked")
        n = 0
        while "stop" not in notes:
            event = b"data: %d\n\n" % n
            self.wfile.write(b"%x\r\n%s\r\n" % (len(event), event))
            n += 1
            time.sleep(0.02)
        self.wfile.write(b"0\r\n\r\n")

    def unframed(self):
        """Sends "half" with no length, and once the client has it, ends as end=HOW says, hanging up first if shut=1. With fork=NOTE a child does all that."""
        self.begin(200)
        self.close_connection = True
        if self.arg("fork") and os.fork():
            os.close(self.connection.detach())
            return note(self.arg("fork"))
        self.wfile.write(b"half")
        while not os.path.exists("/tmp/go"):
            time.sleep(0.01)
        os.unlink("/tmp/go")
        if self.arg("shut"):
            self.connection.shutdown(1)
        if self.arg("end") == "kill":
            os.kill(os.getpid(), 9)
        if self.arg("end") != "close":
            os._exit(int(self.arg("end")))

    def websocket(self):
        """Notes each short message, and sends it back. "?NOTE" waits for that note instead, and "!" exits."""
        key = self.headers["Sec-WebSocket-Key"] + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
        accept = base64.b64encode(hashlib.sha1(key.encode()).digest()).decode()
        self.begin(101, "Upgrade:websocket", "Connection:Upgrade", f"Sec-WebSocket-Accept:{accept}")
        self.close_connection = True
        while head := self.rfile.read(6):
            text = bytes(b ^ head[2 + i % 4] for i, b in enumerate(self.rfile.read(head[1] & 127)))
            closing = head[0] & 15 == 8
            if text == b"!":
                os._exit(3)
            if text.startswith(b"?"):
                await_note(text[1:].decode())
            elif not closing:
                note(text.decode())
            self.wfile.write(bytes([head[0], len(text)]) + text)
            if closing:
                return

    def log_message(self, *_):
        pass


http.server.ThreadingHTTPServer(("", int(os.environ.get("PORT", 8080))), Handler).serve_forever()
