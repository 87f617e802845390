"""The guest of `torpor bench requests`. It answers each request with that request's path, and a count of all that it has had.

With --poll it also looks for a file ten times a second, as a watcher does, and says how often it has.
"""

import os
import select
import socket
import sys


def serve() -> None:
    listener = socket.create_server(("", 8080), backlog=1024)
    unread: dict[socket.socket, bytes] = {}
    count = polls = 0
    interval = 0.1 if "--poll" in sys.argv else None
    while True:
        readable = select.select([listener, *unread], [], [], interval)[0]
        if not readable and not os.path.exists("/stop"):
            polls += 1
        for ready in readable:
            if ready is listener:
                unread[listener.accept()[0]] = b""
                continue
            try:
                data = ready.recv(65536)
                unread[ready] += data
                if unread[ready].endswith(b"\r\n\r\n"):  # Its requests have no body.
                    count += 1
                    body = b'{"path": "%s", "count": %d, "polls": %d}' % (unread[ready].split(b" ", 2)[1], count, polls)
                    unread[ready] = b""
                    ready.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
            except ConnectionError:
                data = b""
            if not data:
                del unread[ready]
                ready.close()


serve()
