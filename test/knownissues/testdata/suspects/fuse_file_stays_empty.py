#!/usr/bin/env python3
"""A program writes a file on a bucket that s3fs has mounted, and ends with status 0. The bucket must then get the file.

    now  Seven ways to close the file, while the actor is paused every 200 ms. Each upload takes 300 ms.
    old  The actor was made on format 9, and the node has been upgraded. It needs `make old-builds`.

The control closes each file with close. It needs `make docker-rootfs`."""
import bucket
import time

from rig import CONTROL, Cluster, FORMAT_9, ROOT, TORPOR, beside, case, main, need

DATA = b"x" * 5000
OPEN = """import ctypes, os, sys
if 'sigterm' in sys.argv[1]:
    os.posix_spawn('/bin/sh', ['sh', '-c', f'sleep 0.15; kill {os.getpid()} 2>/dev/null'], os.environ)
f = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(f, b'x' * 5000)
"""
DEVICE = "os.set_inheritable(os.open('/dev/fuse', os.O_RDWR), True)\n"
EXEC, RANGE = "os.execv('/bin/true', ['true'])", "ctypes.CDLL(None).syscall(436, 3, 100, 0); os._exit(0)"
WAYS = {
    "exit": "os._exit(0)",
    "exit-and-sigterm": "os._exit(0)",
    "dup2": "os.dup2(0, f); os._exit(0)",
    "execve": EXEC, "execve-with-device": DEVICE + EXEC,
    "close_range": RANGE, "close_range-with-device": DEVICE + RANGE,
}


def test():
    old = case("now", "old") == "old"
    store, put = bucket.Bucket(), bucket.put
    bucket.put = lambda objects, key, data, headers: (time.sleep(0.3 if data else 0), put(objects, key, data, headers))
    c = Cluster(FORMAT_9 + "/torpor" if old else TORPOR)
    c.alone()
    c.torpor("template", "create", "a", "--rootfs", ROOT + "/build/docker.tar", "--agent", "--memory", "768MiB", "--disk", "2GiB",
             "--allow-egress", f"localhost:{store.port}", *([] if old else ["--privileged"]))
    c.torpor("actor", "create", "a", "--template", "a")

    def run(*argv, **options):
        return c.torpor("actor", "exec", "a", "--", *argv, **options)

    enter = []
    if old:  # Format 9 has no privilege, so the mount is in a user namespace.
        holder = run("sh", "-c", "setsid unshare -Urm sleep 999 >/dev/null 2>&1 & echo $!; sleep 1").stdout.strip()
        enter = ["nsenter", "--preserve-credentials", "-U", "-m", "-t", holder]
        c.program = c.nodes[0].program = TORPOR
        c.restart()
    run(*enter, "sh", "-ec", store.mount())
    pauses, ended = [], []

    def pause():
        while not ended:
            pauses.append(c.call("POST", "/v1/actors/a/pause").status)
            c.call("POST", "/v1/actors/a/resume")
            time.sleep(0.2)
    succeeded, late = [], []
    for turn in range(1 if old else 6):
        if turn == 1:
            beside(pause)
        for way, code in WAYS.items():
            name = f"{way}.{turn}"
            if run(*enter, "python3", "-c", OPEN + ("os.close(f)" if CONTROL else code), "/mnt/" + name, check=False).returncode == 0:
                succeeded.append(name)
                late += [name] if store.get(name) != DATA else []
    ended.append(True)
    need(succeeded, "no program succeeded")
    run("sleep", "8")
    lost = [name for name in succeeded if store.get(name) != DATA]
    return not lost, f"{len(succeeded)} programs succeeded, beside {pauses.count(200)} pauses. These files never came: {lost}. " \
                     f"These came only after the program's end: {[name for name in late if name not in lost]}"


main(test)
