"""Measures the link between two machines of your own.

Usage: link.py          sends zeros to whoever connects, and ends after a minute without a caller
       link.py HOST     prints the round trip to that sender, and its MB a second over one connection and over four
"""

import concurrent.futures
import contextlib
import socket
import statistics
import sys
import threading
import time

PORT = 7470
SECONDS = 2


def send(conn: socket.socket) -> None:
    zeros = bytes(1 << 20)
    with conn, contextlib.suppress(OSError):
        while conn.recv(1) == b"?":
            conn.sendall(b"!")
        while True:
            conn.sendall(zeros)


def receive(host: str) -> float:
    room = bytearray(1 << 20)
    got = 0
    with socket.create_connection((host, PORT)) as conn:
        conn.sendall(b".")
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            got += conn.recv_into(room)
    return got / SECONDS / 1e6


def round_trip(host: str) -> float:
    times = []
    with socket.create_connection((host, PORT)) as conn:
        for _ in range(50):
            start = time.monotonic()
            conn.sendall(b"?")
            conn.recv(1)
            times.append(time.monotonic() - start)
    return statistics.median(times) * 1000


def main() -> None:
    if len(sys.argv) > 1:
        host = sys.argv[1]
        trip, one = round_trip(host), receive(host)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            print(f"{trip:.1f} ms, {one:.0f} MB/s, {sum(pool.map(receive, [host] * 4)):.0f} MB/s")
        return
    with socket.create_server(("", PORT)) as server, contextlib.suppress(TimeoutError):
        server.settimeout(60)
        while True:
            threading.Thread(target=send, args=(server.accept()[0],), daemon=True).start()


main()
