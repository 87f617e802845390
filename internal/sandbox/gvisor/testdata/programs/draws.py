# This guest needs the whole root file system.
"""A guest that draws from every secure generator of Python and Node, in processes that stay running.

/draw gives one draw of each, by name. /state gives what must or must not change in a copy. /exit crashes the guest.
It also draws from each /extra/*/bin/node and /extra/*/lib/libcrypto.so.
"""
import ctypes, glob, http.server, json, mmap, os, random, re, secrets, select, ssl, subprocess, threading, time, uuid

NODE = r"""
const { Worker, isMainThread, parentPort } = require('worker_threads');
const crypto = require('crypto');
const { randomUUID, randomInt } = crypto;
const hex = (bytes) => Buffer.from(bytes).toString('hex');
const privateKey = (pair) => hex(pair.privateKey.export({ type: 'pkcs8', format: 'der' }));
const later = (call, ...args) => new Promise((resolve) => call(...args, (error, first, second) => resolve(second || first)));
const helloRandom = () => new Promise((resolve) => {
  const socket = new (require('stream').Duplex)({ read() {}, write(hello) { resolve(hex(hello.slice(11, 43))); } });
  require('tls').connect({ socket });
});
const draws = {
  randomUUID: () => randomUUID(),
  randomInt: () => randomInt(2 ** 47),
  'randomInt with a callback': () => later(randomInt, 5, 2 ** 47),
  'imported randomInt': async () => (await import('crypto')).randomInt(2 ** 47),
  randomBytes: () => hex(crypto.randomBytes(16)),
  'randomBytes with a callback': async () => hex(await later(crypto.randomBytes, 16)),
  generateKeyPairSync: () => privateKey(crypto.generateKeyPairSync('ed25519')),
  generateKeyPair: async () => privateKey({ privateKey: await later(crypto.generateKeyPair, 'ed25519', {}) }),
  TLS: helloRandom,
};
if (!randomUUID) delete draws.randomUUID;
if (crypto.webcrypto) {
  draws.getRandomValues = () => hex(crypto.webcrypto.getRandomValues(new Uint8Array(16)));
  draws['webcrypto.randomUUID'] = () => crypto.webcrypto.randomUUID();
}
async function draw() {
  const drawn = {};
  for (const name in draws) drawn[name] = String(await draws[name]());
  return drawn;
}
async function main() {
  const workers = [{}, { env: {} }, { execArgv: [] }].map((options) => new Worker(__filename, options));
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    if (line === 'state') {
      console.log(JSON.stringify({ pid: process.pid, options: process.env.NODE_OPTIONS, execArgv: process.execArgv }));
      continue;
    }
    const drawn = await draw();
    for (const [i, worker] of workers.entries()) {
      worker.postMessage(0);
      const theirs = await new Promise((resolve) => worker.once('message', resolve));
      for (const name in theirs) drawn[`worker ${i}: ${name}`] = theirs[name];
    }
    console.log(JSON.stringify(drawn));
  }
}
if (isMainThread) main();
else parentPort.on('message', async () => parentPort.postMessage(await draw()));
"""
MADV_WIPEONFORK, MADV_KEEPONFORK = 18, 19
GENERATION = "/proc/torpor/generation"

with open("/tmp/draws.js", "w") as file:
    file.write(NODE)
commands = {"node": ["node"], "node with options": ["env", "-i", "NODE_OPTIONS=--no-warnings", "/usr/bin/nodejs"]}
# Node must still start where it cannot load the sandbox's file.
hide_proc = "assert ctypes.CDLL(None).mount(b'', b'/proc', b'tmpfs', 0, None) == 0; os.execlp('node', 'node', '-e', '0')"
subprocess.run(["unshare", "-rm", "python3", "-c", "import ctypes, os; " + hide_proc], check=True)
for path in glob.glob("/extra/*/bin/node"):
    commands[path] = [path]
    options = subprocess.check_output([path, "--help"], text=True)
    for restriction in re.findall(r"--(?:experimental-)?permission\b(?!-)", options)[:1]:
        subprocess.run([path, restriction, "-e", "0"], check=True)
        subprocess.run([path, "--title", "app.js", "-e", "0", restriction], check=True)
    if "--env-file" in options:
        with open("/tmp/env", "w") as file:
            file.write("NODE_OPTIONS=--title=from-a-file")
        commands[path + " with a file of options"] = [path, "--env-file=/tmp/env"]
        assert subprocess.check_output([path, "--env-file=/tmp/env", "-p", "process.title"]) == b"from-a-file\n"
# A report of coverage must not count the sandbox's file.
with open("/tmp/covered.js", "w") as file:
    file.write("const { Worker } = require('worker_threads'); require('assert')(Worker.prototype.constructor === Worker)")
for command in commands.values():
    report = subprocess.check_output(command + ["--experimental-test-coverage", "--test", "/tmp/covered.js"], text=True)
    assert "covered.js" in report and "torpor" not in report, report
# The script's own options look like Node's.
script = ["--no-deprecation", "/tmp/draws.js", "--permission-mode=plan", "--permission", "read"]
nodes = {name: subprocess.Popen(command + script, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
         for name, command in commands.items()}
seeded = random.Random(7)
boot_time = lambda: time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
booted = boot_time()

# The middle page is to be wiped. The last was, until that advice was taken back.
pages = mmap.mmap(-1, 3 * mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
pages.madvise(MADV_WIPEONFORK, mmap.PAGESIZE)
pages.madvise(MADV_KEEPONFORK, 2 * mmap.PAGESIZE)

generation = open(GENERATION)
changes = select.epoll()
changes.register(generation, select.EPOLLPRI)
woken = threading.Semaphore(0)


def watch():
    with open(GENERATION) as watched:
        poll = select.poll()
        poll.register(watched, select.POLLPRI)
        while poll.poll():
            woken.release()


def ask(node, what):
    print(what, file=node.stdin, flush=True)
    return json.loads(node.stdout.readline())


def hello_random():
    sent = ssl.MemoryBIO()
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), sent, server_hostname="a").do_handshake()
    except ssl.SSLWantReadError:
        return sent.read()[11:43]


def libcrypto_bytes(path):
    drawn = ctypes.create_string_buffer(16)
    assert ctypes.CDLL(path).RAND_priv_bytes(drawn, 16) == 1
    return drawn.raw.hex()


def draw():
    # The sandbox gives a system call a quicker path once it has been made often.
    for _ in range(2000):
        last = ssl.RAND_bytes(16)
    drawn = {"RAND_bytes": last.hex(), "TLS": hello_random().hex(), "urandom": os.urandom(16).hex(),
             "secrets": secrets.token_hex(), "uuid4": str(uuid.uuid4())}
    drawn.update({path: libcrypto_bytes(path) for path in glob.glob("/extra/*/lib/libcrypto.so")})
    for name, node in nodes.items():
        drawn.update({f"{name}: {what}": value for what, value in ask(node, "draw").items()})
    return drawn


def marks():
    return pages[::mmap.PAGESIZE].replace(b"\0", b"-").decode()


def marks_in_a_child():
    ours, theirs = os.pipe()
    if os.fork() == 0:
        os.write(theirs, marks().encode())
        os._exit(0)
    return os.read(ours, 3).decode()


def state():
    """It marks the pages again, so that the next state shows what has happened since this one."""
    changed = bool(changes.poll(0))
    if changed:
        woken.acquire()
    found = {"marks": marks(), "changed": changed, "generation": int(os.pread(generation.fileno(), 30, 0)),
             "kept": json.dumps([os.getpid(), seeded.random(), {name: ask(node, "state") for name, node in nodes.items()}])}
    pages[::mmap.PAGESIZE] = b"abc"
    return {**found, "childMarks": marks_in_a_child(), "bootMoved": min(abs(boot_time() - booted) for _ in range(5))}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/exit":
            os._exit(1)
        body = json.dumps(state() if self.path == "/state" else draw()).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET


threading.Thread(target=watch, daemon=True).start()
draw()
state()
http.server.HTTPServer(("", 8080), Handler).serve_forever()
