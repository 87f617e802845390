"""Wakes Node guests from the store as fast as it can, and checks every answer.

Usage: soak.py TORPOR ROOTFS GUEST_JS DIR LOGS ACTORS HEAP_MIB SECONDS
"""
import functools, hashlib, http.client, json, os, random, shutil, struct, subprocess, sys, threading, time, zlib

torpor, rootfs, guest, folder, logs = sys.argv[1:6]
actors, mib, seconds = map(int, sys.argv[6:9])
RUN, FILE, FILES = 256 * 192, 16384, 200
runs, end = mib * 16, time.time() + seconds
os.makedirs(logs, exist_ok=True)
events = open(logs + "/events", "a", buffering=1)
up = subprocess.Popen([torpor, "up", "--dir", folder, "--port", "0", "--deny-egress", "0.0.0.0/0,::/0", "--node-cache", "1GiB", "--lease", "30s"],
                      stdout=open(logs + "/up.log", "a"), stderr=subprocess.STDOUT)
while not os.path.exists(folder + "/cluster.json") and up.poll() is None:
    time.sleep(0.2)
cluster = json.load(open(folder + "/cluster.json"))
url, token = cluster["routers"][0], cluster["token"]


def call(method, path, body=None):
    c = http.client.HTTPConnection(url[7:], timeout=300)
    c.request(method, "/v1/actors/" + path, body and json.dumps(body), {"Authorization": "Bearer " + token, "Torpor-Wait": "4m"})
    r = c.getresponse()
    text = r.read()
    if r.status > 299 or r.getheader("Torpor-Rollbacks", "0") != "0":
        raise Exception(f"{path}: {r.status} rollbacks={r.getheader('Torpor-Rollbacks')} {text[:3000]}")
    return text and json.loads(text)


@functools.lru_cache(1 << 17)
def crc(seed, kind, i, writer):
    return zlib.crc32(hashlib.shake_128(f"{seed}/{kind}/{i}/{writer}".encode()).digest(RUN if kind == "run" else FILE))


def live(name):
    call("PUT", name, {"template": "t"})
    call("POST", name + "/http/fill", dict(seed=name, runs=runs, run_bytes=RUN, files=FILES, file_bytes=FILE))
    writers = {}
    for n in range(1, 1 << 30):
        call("POST", name + "/pause?drop=true")
        if time.time() > end:
            return
        some, files = random.sample(range(runs), max(runs // 22, 16)), random.sample(range(FILES), 12)
        w = len(some) // 7
        got = call("POST", name + "/http/work", dict(seed=name, id=n, read_runs=some[w:], write_runs=some[:w], read_files=files, write_files=files[:3]))
        read = [("run", i) for i in some[w:] + some[:w]] + [("file", i) for i in files]
        want = zlib.crc32(b"".join(struct.pack(">I", crc(name, *u, writers.get(u, 0))) for u in read))
        if (got["sum"], got["before"]) != (want, n - 1):
            raise Exception(f"WRONG ANSWER {name} {n} {got}")
        writers.update({u: n for u in [("run", i) for i in some[:w]] + [("file", i) for i in files[:3]]})
        events.write("ok\n")


def lives(i):
    for life in range(1000):
        name = f"a{i}-{life}"
        try:
            return live(name)
        except Exception as e:
            events.write(f"ERROR {time.strftime('%T')} {name} {e}\n")
        time.sleep(1)
        try:
            call("DELETE", name)
        except Exception as e:
            events.write(f"DELETE {e}\n")
        if time.time() > end:
            return


try:
    subprocess.run([torpor, "template", "create", "t", "--rootfs", rootfs, "--copy", guest + ":/guest.js", "--memory", f"{2 * mib + 768}MiB", "--",
                    "node", "--expose-gc", f"--max-old-space-size={2 * mib + 256}", "/guest.js"], env=dict(os.environ, TORPOR_URL=url, TORPOR_TOKEN=token), check=True)
    threads = [threading.Thread(target=lives, args=(i,)) for i in range(actors)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
finally:
    up.terminate()
    up.wait()
