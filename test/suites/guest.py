"""Runs one job of a suite in the background, and reports how each of its tests ended.

GET /jobs lists the jobs. POST /start starts the one that its body names. GET /result answers null until that job has ended.
"""
import http.server
import json
import os
import subprocess
import sys
import threading
import xml.etree.ElementTree

# The slowest module of CPython took about 5 minutes on a busy machine.
CPYTHON_LIMIT = 900
# Each stressor runs for long enough to be saved three times. Most end at once when their time is up.
STRESSOR_SECONDS = 4
STRESSOR_LIMIT = 90
REPORT = "/var/tmp/report.xml"
OUTPUT = "/var/tmp/output"

# These also run in bubblewrap, with every kind of namespace. Some of the stressors need the privileges that they have only there.
BUBBLEWRAP = "bwrap --unshare-all --cap-add ALL --bind / / --dev /dev --proc /proc".split()
BUBBLEWRAP_MODULES = "asyncio ftplib httpservers selectors socket socketserver ssl subprocess".split()
BUBBLEWRAP_STRESSORS = """bind-mount clone epoll icmp-flood mq msg netdev ping-sock procfs ptrace pty ramfs rawpkt rawsock rawudp
    sem-sysv shm-sysv sock sockabuse sockdiag sockfd sockmany tmpfs tun udp udp-flood unshare""".split()

result = None


def list_jobs():
    modules = subprocess.check_output([sys.executable, "-m", "test", "--list-tests"], text=True).split()
    stressors = subprocess.check_output(["stress-ng", "--stressors"], text=True).split()
    jobs = [f"cpython/{m}" for m in modules] + [f"stress-ng/{s}" for s in stressors]
    jobs += [f"bwrap/cpython/test_{m}" for m in BUBBLEWRAP_MODULES]
    return jobs + [f"bwrap/stress-ng/{s}" for s in BUBBLEWRAP_STRESSORS]


def command_of(job):
    """Returns a job's command, and its time limit in seconds."""
    suite, name = job.split("/", 1)
    if suite == "bwrap":
        command, limit = command_of(name)
        return BUBBLEWRAP + command, limit
    if suite == "cpython":
        return [sys.executable, "-m", "test", "--verbose3", "--junit-xml", REPORT, name], CPYTHON_LIMIT
    if suite == "stress-ng":
        return ["stress-ng", f"--{name}", "1", "--timeout", str(STRESSOR_SECONDS), "--verify", "--metrics-brief"], STRESSOR_LIMIT
    return ["bash", "-c", name], CPYTHON_LIMIT


def read_report():
    """Returns the outcome of each test in CPython's report, if there is one."""
    outcomes = {}
    try:
        cases = xml.etree.ElementTree.parse(REPORT).iter("testcase")
    except (OSError, xml.etree.ElementTree.ParseError):
        return outcomes
    for case in cases:
        name = case.get("name", "unnamed")
        if case.find("failure") is not None or case.find("error") is not None:
            outcomes[name] = "failed"
        elif case.find("skipped") is not None:
            outcomes.setdefault(name, "skipped")
        else:
            outcomes.setdefault(name, "passed")
    return outcomes


def run(job):
    global result
    command, limit = command_of(job)
    with open(OUTPUT, "wb") as output:
        try:
            status = subprocess.run(command, stdout=output, stderr=output, cwd="/tmp", start_new_session=True, timeout=limit).returncode
            outcome = "passed" if status == 0 else f"ended with status {status}"
        except subprocess.TimeoutExpired:
            outcome = "timed out"
    tests = read_report()
    tests[job] = outcome
    with open(OUTPUT, "rb") as output:
        output.seek(max(0, os.path.getsize(OUTPUT) - (256 << 10)))
        result = {"tests": tests, "output": output.read().decode(errors="replace")}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer(list_jobs() if self.path == "/jobs" else result)

    def do_POST(self):
        job = self.rfile.read(int(self.headers["Content-Length"])).decode()
        threading.Thread(target=run, args=[job]).start()
        self.answer(None)

    def answer(self, value):
        body = json.dumps(value).encode()
        self.send_response(200)
        self.send_header("Torpor-Keep-Awake", "1m")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


http.server.HTTPServer(("", 8080), Handler).serve_forever()
