"""What every script shares. Run one as root from the top of a built checkout. With --control it leaves its bug's trigger out.

Its last line gives the verdict: BUG if the bug shows, HOLDS if the promise holds, and UNABLE if it could not tell.
It then exits with 1, 0 or 2. A script that has a mistake in its own code gives no verdict.
"""

import os
import signal
import subprocess
import sys
import threading
import time
import traceback

CONTROL = "--control" in sys.argv
ROOT = os.getcwd()
TESTDATA = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
TORPOR = ROOT + "/bin/torpor"
# `make old-builds` fills this folder.
RELEASES = (os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")) + "/torpor/releases"
BEGAN = time.time()

# No load on the machine can cause these.
MISTAKES = (ImportError, NameError, SyntaxError)

# main calls these functions at the end, last first.
cleanups = []


class Unable(Exception):
    """The script could not set its scene."""


def isolate():
    """Runs the script again in a network namespace that has no route out, with mounts and names of namespaces of its own."""
    if not os.environ.get("IN_OWN_NETWORK"):
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", "--propagation", "slave", sys.executable, "-B", "-u", *sys.argv])
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]  # All that is called is in this namespace.
    os.umask(0o022)
    os.makedirs("/run/netns", exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "netns", "/run/netns"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def main(test):
    """Runs test, which returns whether the promise holds, and a line that says what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        isolate()
        holds, saw = test()
        status, verdict = (0, "HOLDS: " + saw) if holds else (1, "BUG: " + saw)
    except MISTAKES as error:
        traceback.print_exc()
        status, verdict = 3, f"The script is wrong: {error!r:.400}"
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"UNABLE: {error!r:.400}"
    finally:
        for cleanup in reversed(cleanups):
            try:
                cleanup()
            except Exception:
                traceback.print_exc()
    print("\n" + " ".join(verdict.split()), flush=True)
    os._exit(status)  # A thread may still wait for the cluster.


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def need(value, otherwise):
    """Returns value, and gives up unless it is true."""
    if not value:
        raise Unable(otherwise)
    return value


def until(condition, seconds, every=0.2):
    """Returns the first result of condition that is true, or the last once the time is over."""
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(every)
    return result


def spawn(function, *args, **options):
    thread = threading.Thread(target=function, args=args, kwargs=options, daemon=True)
    thread.start()
    return thread


def beside(function, *args, **options):
    """Starts a call in a thread. Returns the function that waits for its result."""
    result = []
    thread = spawn(lambda: result.append(function(*args, **options)))

    def wait():
        thread.join()
        return result[0]

    return wait
