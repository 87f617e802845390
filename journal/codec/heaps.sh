#!/bin/sh
# Writes the samples for main.go into the current folder. Usage: heaps.sh ROOTFS_DIR
set -e
cat > dump.py <<'PY'
import subprocess, sys
guest = subprocess.Popen(sys.argv[2:], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
guest.stdout.readline()
with open(f"/proc/{guest.pid}/mem", "rb", 0) as mem, open(sys.argv[1], "wb") as out:
    for line in open(f"/proc/{guest.pid}/maps"):
        span, mode, _, _, inode = line.split()[:5]
        start, end = (int(x, 16) for x in span.split("-"))
        if mode.startswith("rw") and inode == "0":
            mem.seek(start)
            for _ in range(start, end, 4096):
                page = mem.read(4096)
                if page != bytes(4096):
                    out.write(page)
guest.kill()
PY
python3 dump.py node-heap node -e 'const a = []; for (let i = 0; i < 4e5; i++) a.push({id: i, name: Math.random().toString(36), tags: [i % 7, Math.random()]});
  console.log("ready"); setInterval(() => a.length, 1000)'
python3 dump.py python-heap python3 -c 'import ast, glob, os, sys
trees = [ast.parse(open(f).read()) for f in glob.glob(os.path.dirname(os.__file__) + "/*.py")]
print("ready", flush=True); sys.stdin.read()'
tar -C "$1" -c usr/bin usr/lib | head -c 128M > files
head -c 32M /dev/urandom > noise
rm dump.py
