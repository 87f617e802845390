"""A guest whose watcher drops an edit that comes within 300 ms of the last. It compares the clock, and sets no timer.

Each request edits a file, and its answer is "seen" or "dropped".
"""
import ctypes
import os
import socket
import time

IN_CLOSE_WRITE = 8
open("/tmp/file", "w").close()
libc = ctypes.CDLL(None)
events = libc.inotify_init()
libc.inotify_add_watch(events, b"/tmp/file", IN_CLOSE_WRITE)

server = socket.create_server(("", 8080))
last = -1.0
while True:
    with server.accept()[0] as client:
        if not client.recv(65536):
            continue
        now = time.monotonic()
        open("/tmp/file", "w").close()
        os.read(events, 4096)
        answer = b"seen" if now - last > 0.3 else b"dropped"
        last = now
        client.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(answer), answer))
