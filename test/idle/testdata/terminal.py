"""Keeps a coding agent on a terminal. A POST types its body as a prompt, and is answered with the agent's pid."""
import fcntl
import http.server
import json
import os
import pathlib
import pty
import struct
import sys
import termios
import threading
import time

AGENT, MODEL = sys.argv[1:]
HOME = pathlib.Path("/root")
PROJECT = HOME / "project"
# These are questions that a program asks of its terminal, with their answers.
QUERIES = {b"\x1b[6n": b"\x1b[1;1R", b"\x1b[c": b"\x1b[?62c"}
COMMANDS = {
    "claude": ["/opt/claude/claude", "--allowedTools", "Bash"],
    "codex": ["/opt/codex/bin/codex", "--dangerously-bypass-approvals-and-sandbox"],
}


def configure() -> None:
    """Writes what each agent would otherwise ask at its first start."""
    PROJECT.mkdir(parents=True)
    trusted = {str(PROJECT): {"hasTrustDialogAccepted": True}}
    (HOME / ".claude.json").write_text(json.dumps({"hasCompletedOnboarding": True, "theme": "dark", "projects": trusted}))
    (HOME / ".codex").mkdir()
    (HOME / ".codex/config.toml").write_text(f"""model = "scripted"
model_provider = "scripted"
[model_providers.scripted]
name = "scripted"
base_url = "{MODEL}/v1"
env_key = "ANTHROPIC_AUTH_TOKEN"
[projects."{PROJECT}"]
trust_level = "trusted"
""")
    os.environ.update(HOME=str(HOME), TERM="xterm-256color", ANTHROPIC_BASE_URL=MODEL, ANTHROPIC_AUTH_TOKEN="made-up",
                      CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC="1")


def follow() -> None:
    while True:
        output = os.read(terminal, 1 << 16)
        for query, answer in QUERIES.items():
            if query in output:
                os.write(terminal, answer)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        prompt = self.rfile.read(int(self.headers["Content-Length"]))
        os.write(terminal, b"\x15\x1b[200~" + prompt + b"\x1b[201~")  # This clears the line, and pastes.
        time.sleep(0.2)  # An Enter that comes at once is taken for a part of the pasted text.
        os.write(terminal, b"\r")
        body = b"%d" % pid
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


configure()
os.chdir(PROJECT)
pid, terminal = pty.fork()
if pid == 0:
    os.execv(COMMANDS[AGENT][0], COMMANDS[AGENT])
fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("HHHH", 40, 140, 0, 0))
threading.Thread(target=follow, daemon=True).start()
server = http.server.ThreadingHTTPServer(("", 8080), Handler)
while True:
    server.handle_request()  # Unlike serve_forever, it has no timer of its own.
