"""Restarts one machine's processes, and times each fault by the recorder's clock. See ../deploying.md.

  roll.py clock LOG                       on the recorder's machine: answers each byte with the time
  roll.py start NAME LOGS                 the first start
  roll.py restart NAME LOGS RECORDER URL  prints the faults; URL is this machine's router

It takes REGISTRY_FLAGS (if there is a member), STORE_FLAGS and NODE_FLAGS from the environment.
"""
import json, os, select, signal, socket, subprocess, sys, threading, time

PORT = 7501


def clock(log):
    def serve(conn):
        while conn.recv(1):
            now = time.time()
            conn.sendall(b"%.6f" % now)
            print("%.6f %.6f" % (now, now - time.monotonic()), file=out, flush=True)

    out, listener = open(log, "a"), socket.create_server(("", PORT))
    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],)).start()


def now(conn):
    """Returns the recorder's time, and the round trip within which it was read."""
    asked = time.monotonic()
    conn.sendall(b"?")
    return float(conn.recv(64)), time.monotonic() - asked


def start(role, logs):
    """Returns when systemd would call the unit started."""
    common = ["--dir", "/var/lib/torpor/" + role, "--secret-file", "/etc/torpor/secret"]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notify:
        name = f"torpor-{role}-{os.getpid()}"
        notify.bind("\0" + name)
        notify.settimeout(60)
        log = open(f"{logs}/{role}.log", "a")
        subprocess.Popen(["sh", "-c", '"$@" & echo $! > "$0.pid"; wait $!; echo $? >> "$0.exits"', f"{logs}/{role}",
                          "torpor", role, *common, *os.environ[role.upper() + "_FLAGS"].split()],
                         env=dict(os.environ, NOTIFY_SOCKET="@" + name), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        if role == "store":
            subprocess.run(["torpor", "store", "await", *common], check=True, timeout=60, stdout=log, stderr=log)
        else:
            while b"READY=1" not in notify.recv(256):
                pass


def restart(name, logs, recorder, router, roles):
    conn, began = socket.create_connection((recorder, PORT)), {}
    subprocess.run("torpor ready --nodes 4 --wait 1m".split(), check=True, stdout=sys.stderr)
    for role in reversed(roles):
        process = os.pidfd_open(int(open(f"{logs}/{role}.pid").read()))
        began[role] = now(conn)
        signal.pidfd_send_signal(process, signal.SIGTERM)
        if not select.select([process], [], [], 200)[0]:
            sys.exit(f"{role} did not stop")
    for role in roles:
        start(role, logs)
        end, trip = now(conn)
        fault = {"start": began[role][0], "end": end, "kind": "terminate", "target": f"{role}-{name}"}
        if role == "node":
            fault.update(target=name, routers=[router])
        print(json.dumps(fault), flush=True)
        print(f"{role}: round trips of {began[role][1] * 1e3:.1f} and {trip * 1e3:.1f} ms", file=sys.stderr)


verb, *args = sys.argv[1:]
roles = [r for r in ("registry", "store", "node") if r.upper() + "_FLAGS" in os.environ]
if verb == "clock":
    clock(*args)
elif verb == "start":
    for role in roles:
        start(role, args[1])
else:
    restart(*args, roles)
