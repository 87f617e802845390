"""Tries pairs of TCP sockets on one port, and writes what each call gives to the file that $RESULT names, or /result.

The test compares that with a run on Linux.
"""
import errno
import itertools
import os
import signal
import socket

ADDRESSES = ["0.0.0.0", "127.0.0.1", "127.0.0.2", "::", "only ::", "::1", "::ffff:127.0.0.1", "::ffff:0.0.0.0"]
OPTIONS = ["", "REUSEADDR", "REUSEPORT", "REUSEADDR REUSEPORT"]
PORT = 3000


def attempt(call, *args):
    try:
        call(*args)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def make(address, options, user=0):
    os.seteuid(user)
    s = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET)
    os.seteuid(0)
    if ":" in address:
        s.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, address.startswith("only"))
    for option in options.split():
        s.setsockopt(socket.SOL_SOCKET, getattr(socket, "SO_" + option), 1)
    return s


def pair(first, second, early, user=0):
    """The first socket listens before the second is bound if early is set, and otherwise just after."""
    with make(*first) as a, make(*second, user) as b:
        a.bind((first[0].split()[-1], PORT))
        if early:
            a.listen()
        results = [attempt(b.bind, (second[0].split()[-1], PORT))]
        if results == ["ok"]:
            results += [attempt(a.listen), attempt(b.listen)]
            a.close()
            results.append(attempt(b.listen))
        else:
            results += [attempt(b.bind, ("", 0)), b.getsockname()[0]]
    return f"{first} {second} early={early} user={user}: {results}"


sockets = list(itertools.product(ADDRESSES, OPTIONS))
lines = [pair(first, second, early) for first in sockets for second in sockets for early in (True, False)]
sharing = [(address, "REUSEADDR REUSEPORT") for address in ADDRESSES]
lines += [pair(first, second, early, user=1000) for first in sharing for second in sharing for early in (True, False)]
result = os.environ.get("RESULT", "/result")
with open(result + ".new", "w") as file:
    file.write("\n".join(lines))
os.rename(result + ".new", result)
if "RESULT" not in os.environ:
    signal.pause()
