"""A guest that keeps Node, a JVM and Python busy with large heaps. POST /SEED changes them all, runs gcc, and returns checksums."""
import hashlib
import http.server
import multiprocessing
import random
import subprocess

NODE = """
const all = Array.from({length: 500000}, (_, i) => ({i, s: 'x' + i * 7919, a: [i, i + 1]}))
require('readline').createInterface({input: process.stdin}).on('line', line => {
  let r = +line + 1, sum = 0
  for (let n = 0; n < 5000; n++) { r = r * 48271 % 2147483647; all[r % all.length] = {i: r, s: 'y' + r, a: [n, r]} }
  if (line % 2) gc()
  for (const o of all) sum = (sum * 31 + o.i + o.a[1] + o.s.charCodeAt(o.s.length - 1)) % 1000000007
  console.log(sum)
})"""
JAVA = """public class Heap { public static void main(String[] x) {
  var all = new java.util.HashMap<Integer, String>();
  for (int i = 0; i < 400000; i++) all.put(i, "x" + i * 7919L);
  for (var in = new java.util.Scanner(System.in); in.hasNextInt();) {
    int seed = in.nextInt(); var r = new java.util.Random(seed); long sum = 0;
    for (int n = 0; n < 5000; n++) all.put(r.nextInt(400000), "y" + r.nextLong());
    if (seed % 2 == 1) System.gc();
    for (var e : all.entrySet()) for (char c : e.getValue().toCharArray()) sum = sum * 31 + c;
    System.out.println(sum);
  }}}"""
with open("/Heap.java", "w") as source:
    source.write(JAVA)
COMMANDS = [["node", "--expose-gc", "-e", NODE], ["/usr/lib/jvm/java-17-openjdk-amd64/bin/java", "-XX:+UseG1GC", "-Xmx200m", "/Heap.java"]]
children = [subprocess.Popen(c, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for c in COMMANDS]
blocks = [random.Random(i).randbytes(3000) for i in range(15000)]


def digest(part: int) -> str:
    return hashlib.md5(b"".join(blocks[part::2])).hexdigest()[:12]


def ask(child: "subprocess.Popen[bytes]", seed: int) -> str:
    assert child.stdin and child.stdout
    child.stdin.write(b"%d\n" % seed)
    return str(int(child.stdout.readline()))


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        seed = int(self.path[1:])
        draw = random.Random(seed)
        for _ in range(200):
            blocks[draw.randrange(len(blocks))] = draw.randbytes(3000)
        with multiprocessing.Pool(2) as pool:
            sums = pool.map(digest, [0, 1])
        code = b"int f(int x) { return x * %d; }" % seed
        built = subprocess.run(["gcc", "-O2", "-S", "-xc", "-", "-o", "-"], input=code, stdout=subprocess.PIPE, check=True).stdout
        body = " ".join([*sums, *(ask(c, seed) for c in children), hashlib.md5(built).hexdigest()[:12]]).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


for each in children:
    ask(each, 0)
http.server.HTTPServer(("", 8080), Handler).serve_forever()
