"""The guest of `torpor bench requests`. It answers each request with that request's path, and a count of all that it has had."""

import select
import socket


def serve() -> None:
    listener = socket.create_server(("", 8080), backlog=1024)
    unread: dict[socket.socket, bytes] = {}
    count = 0
    while True:
        for ready in select.select([listener, *unread], [], [])[0]:
            if ready is listener:
                unread[listener.accept()[0]] = b""
                continue
            try:
                data = ready.recv(65536)
                unread[ready] += data
                if unread[ready].endswith(b"\r\n\r\n"):  # Its requests have no body.
                    count += 1
                    body = b'{"path": "%s", "count": %d}' % (unread[ready].split(b" ", 2)[1], count)
                    unread[ready] = b""
                    ready.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
            except ConnectionError:
                data = b""
            if not data:
                del unread[ready]
                ready.close()


serve()
