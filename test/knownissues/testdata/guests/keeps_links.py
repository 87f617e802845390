"""The guest. It adds a link to a chain for all that it does, in memory and in files, and each answer has the newest links.

A link's id is random, so a crash or a rewind makes the links a tree, which shows what was really lost.
Each link also rewrites a page of memory and a block of a file. Parameters of a request:

    slow=S    wait so long between a link "begin" and the link "end"     sync=1     call fsync before the header, or with 2 after it
    stream=N  send N more links as chunks, 0.2 s apart                    hold=S     ask for a hold, and add a link every 0.5 s of it
    timer=T   send T as Torpor-Timer                                      grow=MIB   keep so much more memory, or with 0 give it back
    exit=now|after|soon|hangup                                            tell=H:P   report the first link to a witness
    audit=1   check every page, and send every link                       pad=N      make the answer longer
"""

import hashlib
import json
import os
import socket
import threading
import time
import urllib.parse

PAGES, PAGE = 256, 4096
lock = threading.RLock()
links, place, owner, ballast, problems = [], {}, {}, [], []
memory = bytearray(PAGES * PAGE)
os.makedirs("/data", exist_ok=True)
log = os.open("/data/log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
blob = os.open("/data/blob", os.O_RDWR | os.O_CREAT)
state = {"hold": 0, "actor": "", "size": 0, "mono": 0}
held = threading.Condition(lock)


def content(link_id):
    return hashlib.shake_128(link_id.encode()).digest(PAGE)


def apply(link, write):
    place[link["i"]] = len(links)
    links.append(link)
    page = int(link["i"][:4], 16) % PAGES
    owner[page] = link["i"]
    memory[page * PAGE : (page + 1) * PAGE] = content(link["i"])
    if write:
        os.pwrite(blob, content(link["i"]), page * PAGE)


def add(kind, **facts):
    with lock:
        if time.monotonic() < state["mono"]:
            problems.append("the monotonic clock fell")
        state["mono"] = time.monotonic()
        link = {
            "i": os.urandom(6).hex(),
            "p": links[-1]["i"] if links else "",
            "k": kind,
            "a": state["actor"],
            "t": round(time.time(), 3),
            **facts,
        }
        state["size"] += os.write(log, (json.dumps(link) + "\n").encode())
        apply(link, True)
        os.write(1, f"link {link['i']}\n".encode())
        return link


def verify(everything):
    with lock:
        pages = list(owner) if everything else [p for p in os.urandom(6) if p in owner]
        for page in pages:
            if memory[page * PAGE : (page + 1) * PAGE] != content(owner[page]):
                problems.append(f"page {page} of memory is wrong")
            if os.pread(blob, PAGE, page * PAGE) != content(owner[page]):
                problems.append(f"block {page} of the file is wrong")
        if os.fstat(log).st_size != state["size"]:
            problems.append("the file of links has another length than memory says")
        if everything and [json.loads(line) for line in os.pread(log, state["size"], 0).splitlines()] != links:
            problems.append("the file of links differs from memory")
        for data, digest in ballast if everything else ballast[-1:]:
            if hashlib.md5(data).digest() != digest:
                problems.append("grown memory is wrong")


def tick():
    while True:
        with held:
            held.wait_for(lambda: time.time() < state["hold"])
        time.sleep(0.5)
        if time.time() < state["hold"]:
            add("tick")


def chunk(value):
    data = (json.dumps(value) + "\n").encode()
    return b"%x\r\n%s\r\n" % (len(data), data)


def serve(conn, port, accepted):
    reader = conn.makefile("rb")
    first = reader.readline().split()
    headers = {}
    while (line := reader.readline()).strip():
        name, _, value = line.decode().partition(":")
        headers[name.lower()] = value.strip()
    if not first or not line:
        return
    body = reader.read(int(headers.get("content-length", 0)))
    url = urllib.parse.urlsplit(first[1].decode())
    q = dict(urllib.parse.parse_qsl(url.query))
    facts = {
        "key": headers["idempotency-key"],
        "att": headers.get("x-attempt"),
        "seq": int(headers["torpor-seq"]),
        "ep": int(headers["torpor-epoch"]),
    }
    with lock:
        state["actor"] = headers["torpor-actor"]
        if "authorization" in headers:
            problems.append("the guest saw a token")
        if "x-digest" in headers and hashlib.md5(body).hexdigest() != headers["x-digest"]:
            facts["short"] = len(body)
        if "torpor-timer" in headers:
            facts.update(timer=headers["torpor-timer"], tseq=int(headers["torpor-timer-seq"]))
            q = {"slow": {"slow": "0.7", "stuck": "0" if lived_before else "3000"}.get(headers["torpor-timer"], "0")}
        begin = last = add("begin", port=port, acc=accepted, **facts, **({"two": 1} if "slow" in q or "grow" in q or "tell" in q else {}))
    if "tell" in q:
        try:
            host, _, number = q["tell"].partition(":")
            with socket.create_connection((host, int(number)), 10) as out:
                text = json.dumps(links[-20:]).encode()
                out.sendall(b"POST /witness HTTP/1.1\r\nHost: w\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(text), text))
                while out.recv(4096):
                    pass
        except OSError:
            pass
    if "grow" in q:
        if q["grow"] == "0":
            ballast.clear()
        for _ in range(int(q["grow"]) if len(ballast) < 200 else 0):
            data = os.urandom(64 << 10) * 16
            ballast.append((data, hashlib.md5(data).digest()))
    time.sleep(float(q.get("slow", 0)))
    if q.get("exit") == "now":
        os._exit(3)
    if q.get("exit") == "hangup":
        return
    extra = ""
    with lock:
        if "two" in begin:
            last = add("end", seq=facts["seq"])
        verify("audit" in q)
        if q.get("sync") == "1":
            os.fsync(log)
        if "hold" in q:
            extra += f"Torpor-Keep-Awake: {q['hold']}s\r\n"
            state["hold"] = max(state["hold"], time.time() + float(q["hold"])) if float(q["hold"]) else 0
            held.notify()
        if "timer" in q:
            extra += f"Torpor-Timer: {q['timer']}\r\n"
        known = [place[i] + 1 for i in headers.get("x-have", "").split(",") if i in place]
        start = 0 if "audit" in q else max([len(links) - 200, 0, *known])
        answer = {
            "begin": begin,
            "last": last["i"],
            "tip": links[-1]["i"],
            "links": links[start:],
            "problems": problems[:5],
            "pad": "x" * int(q.get("pad", 0)),
        }
    if "stream" in q or q.get("sync") == "2":
        conn.sendall(f"HTTP/1.1 200 OK\r\n{extra}Transfer-Encoding: chunked\r\n\r\n".encode() + chunk(answer))
        for n in range(int(q.get("stream", 1))):
            time.sleep(0.2)
            with lock:
                add("chunk", seq=facts["seq"], n=n)
                news, answer["tip"] = links[place[answer["tip"]] + 1 :], links[-1]["i"]
                if q.get("sync") == "2":
                    os.fsync(log)
            conn.sendall(chunk({"n": n, "links": news}))
        conn.sendall(b"0\r\n\r\n")
    else:
        data = (json.dumps(answer) + "\n").encode()
        conn.sendall(f"HTTP/1.1 200 OK\r\n{extra}Content-Length: {len(data)}\r\n\r\n".encode() + data)
    if q.get("exit") == "soon":
        time.sleep(1.5)
    if q.get("exit") in ("after", "soon"):
        os._exit(3)


def guarded(conn, *args):
    try:
        serve(conn, *args)
    except OSError:
        pass
    finally:
        try:
            conn.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        conn.close()


def listen(server, port):
    for accepted in range(1 << 60):
        threading.Thread(target=guarded, args=(server.accept()[0], port, accepted), daemon=True).start()


lines = os.pread(log, os.fstat(log).st_size, 0).splitlines(True)
for number, line in enumerate(lines):
    apply(json.loads(line), number == len(lines) - 1)  # A reboot may have come between a link and its block.
    state["size"] += len(line)
lived_before = bool(lines)
del lines
add("boot")
threading.Thread(target=tick, daemon=True).start()
threading.Thread(target=listen, args=(socket.create_server(("", 8081), backlog=512), 8081), daemon=True).start()
listen(socket.create_server(("", 8080), backlog=512), 8080)
