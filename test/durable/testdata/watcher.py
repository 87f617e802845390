"""A guest that throttles as a dev server's file watcher does: it drops an edit until a timer of 50 ms from the last has fired.

Each request is an edit, and its answer is "seen" or "dropped".
"""
import select
import socket
import time

server = socket.create_server(("", 8080))
throttled_until = None
while True:
    timeout = None if throttled_until is None else max(0, throttled_until - time.monotonic())
    ready, _, _ = select.select([server], [], [], timeout)
    if throttled_until is not None and time.monotonic() >= throttled_until:
        throttled_until = None
    if not ready:
        continue
    with server.accept()[0] as client:
        if not client.recv(65536):
            continue
        answer = b"dropped" if throttled_until else b"seen"
        throttled_until = throttled_until or time.monotonic() + 0.05
        client.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(answer), answer))
