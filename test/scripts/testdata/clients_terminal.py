#!/usr/bin/env python3
"""Types keys at a program through `torpor actor exec -t`, and fails if the program does not do what it does on this machine's own terminal.

interrupt:    Ctrl-C ends a program, also after Enter has been pressed.
late:         That Ctrl-C does not hit the next program instead.
end-of-input: Ctrl-D ends one reader's input, also if more has been typed after it.
poll:         Ctrl-D ends the input of a program that waits with poll, as Node does.
background:   A job in the background does not get what is typed for the foreground.
discard:      Ctrl-C throws away the line that was being typed.
erase:        Ctrl-U does too.

With the further argument "control", the keys that bring the fault about are left out.
"""
import os
import pty
import select
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from promises_rig import Cluster

CTRL_C, CTRL_D, CTRL_U = b"\x03", b"\x04", b"\x15"
ENDS_AT_CTRL_C = '''
import time
try:
    print("ready", flush=True)
    time.sleep(20)
    print("result: it ran to its end")
except KeyboardInterrupt:
    print("result: it was interrupted")
'''
TWO_STEPS = '''
import time
hit = "no step"
try:
    step = "the first step"
    print("ready", flush=True)
    time.sleep(20)
    step = "the second step"
    input()
    time.sleep(5)
except KeyboardInterrupt:
    hit = step
print("result: Ctrl-C ended", hit)
'''
TWO_FILES = "cd $(mktemp -d); echo ready; sleep 5; cat >a; cat >b; echo result: a has [$(cat a)] and b has [$(cat b)]; rm -r $PWD"
NODE = '''
setTimeout(() => { console.log("result: its input never ended"); process.exit() }, 20000)
const end = () => { console.log("result: its input ended"); process.exit() }
if (process.argv[1]) { console.log("ready"); require("fs").readFileSync(0); end() }
process.stdin.on("end", end).resume()
console.log("ready")
'''
TWO_JOBS = 'set -m; $0 >/dev/null & echo ready; sleep 5; read -t 10 line; kill -9 %1; echo "result: the foreground read [$line]"'
READS_A_LINE = '''
import signal
signal.signal(signal.SIGINT, lambda *_: None)
print("ready", flush=True)
print("result: it read", repr(input()))
'''


def case(name, control):
    """Returns a command, and the keys to type. Each group of keys is typed two seconds after the last."""
    enter = [] if control else [b"\r"]
    pause = [b""] * 6 if control else []
    return {
        "interrupt": (["python3", "-c", ENDS_AT_CTRL_C], enter + [CTRL_C]),
        "late": (["python3", "-c", TWO_STEPS], enter + [CTRL_C]),
        "end-of-input": (["sh", "-c", TWO_FILES], [b"one\r" + CTRL_D, *pause, b"two\r" + CTRL_D, *[b""] * 4, CTRL_D]),
        "poll": (["node", "-e", NODE] + (["blocking"] if control else []), [b"text\r", CTRL_D]),
        "background": (["bash", "-c", TWO_JOBS, "sleep 100" if control else "cat"], [b"secret\r"]),
        "discard": (["python3", "-c", READS_A_LINE], ([] if control else [b"rm -r work; "]) + [CTRL_C, b"ls\r"]),
        "erase": (["python3", "-c", READS_A_LINE], [b"wrong" + (b"\x7f" * 5 if control else CTRL_U) + b"right\r"]),
    }[name]


def converse(output, keyboard, keys):
    """Waits for "ready", types the keys, and returns the line that has the program's result."""
    screen = b""

    def watch(text, seconds):
        nonlocal screen
        deadline = time.time() + seconds
        while not (text in screen and screen.endswith(b"\n")) and select.select([output], [], [], max(0, deadline - time.time()))[0]:
            more = os.read(output, 4096)
            if not more:
                break
            screen += more
        return text in screen

    assert watch(b"ready", 120), screen
    for group in keys:
        os.write(keyboard, group)
        if watch(b"result: ", 2):
            break
    assert watch(b"result: ", 60), screen
    return screen.split(b"result: ")[1].splitlines()[0].decode()


def on_this_machine(command, keys):
    pid, terminal = pty.fork()
    if pid == 0:
        os.execvp("env", ["env", "--default-signal=INT", *command])
    result = converse(terminal, terminal, keys)
    os.waitpid(pid, 0)
    return result


def in_an_actor(cluster, command, keys):
    env = {**os.environ, "TORPOR_URL": cluster.routers[0], "TORPOR_TOKEN": cluster.token}
    argv = ["bin/torpor", "actor", "exec", "-t", "work", "--", *command]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=env) as run:
        return converse(run.stdout.fileno(), run.stdin.fileno(), keys)


failed = False
with Cluster(nodes=1) as running:
    running.torpor("template", "create", "box", "--rootfs", "build/rootfs.tar", "--agent")
    running.torpor("actor", "create", "work", "--template", "box")
    for name in sys.argv[1].split(","):
        command, keys = case(name, "control" in sys.argv)
        wanted = "its input ended" if name == "poll" else on_this_machine(command, keys)  # This machine may have no Node.
        got = in_an_actor(running, command, keys)
        print(f"{name}: on Linux {wanted}. In an actor {got}.", flush=True)
        failed = failed or got != wanted
sys.exit(failed)
