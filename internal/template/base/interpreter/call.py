"""Makes one call of the interpreter's server, which it starts if none runs.

The call comes on stdin, and its answer goes to stdout. With the argument `start`, it only waits until the server is ready.
This runs once for each call, so it imports little.
"""

import fcntl
import os
import socket
import sys

ADDRESS = "\0torpor-interpreter"
# The server ends a whole answer with this byte, which JSON never has.
END = b"\0"


def start_server() -> None:
    """Listens in the server's place, so that calls can queue while it starts."""
    import subprocess

    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(ADDRESS)
        listener.listen(socket.SOMAXCONN)
        server = os.path.join(os.path.dirname(__file__), "server.py")
        with open(f"/tmp/.interpreter-{os.getuid()}.log", "w") as log:
            # The server must not descend from this call, since a timeout kills all that does.
            if (middle := os.fork()) == 0:
                try:
                    subprocess.Popen([sys.executable, "-EB", server], stdin=listener.fileno(), stdout=log, stderr=log,
                                     start_new_session=True)
                finally:
                    os._exit(0)
            os.waitpid(middle, 0)


def connect() -> socket.socket:
    with open(__file__) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        connection = socket.socket(socket.AF_UNIX)
        if connection.connect_ex(ADDRESS) != 0:
            start_server()
            connection.connect(ADDRESS)
        return connection


def main() -> None:
    starting = sys.argv[1:] == ["start"]
    call = b"GET /contexts\n" if starting else sys.stdin.buffer.read()
    variables = b"\0".join(name + b"=" + value for name, value in os.environb.items())
    connection = connect()
    connection.sendall(b"%d %d\n%b%b" % (len(variables), len(call), variables, call))
    while piece := connection.recv(1 << 16):
        if not starting:
            sys.stdout.buffer.write(piece.removesuffix(END))
            sys.stdout.buffer.flush()
        if piece.endswith(END):
            return
    sys.exit("its server has ended: see /tmp/.interpreter-*.log")


if __name__ == "__main__":
    main()
