"""A server that counts its requests, and can be caught in the middle of its death, with its port still open.

/exit and /signal are answered by a helper, once the server is certain to die. The helper delays the end for as long as the query says.
"""
import ctypes
import os
import signal
import socket
import sys
import time

SYS_CLONE, CLONE_VFORK = 56, 0x4000
PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 0x4206, 0x40
PR_SET_PTRACER, PR_SET_PTRACER_ANY = 0x59616D61, ctypes.c_long(-1)
libc = ctypes.PyDLL(None)


def answer(conn, text):
    conn.sendall(f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
    conn.close()


def delay_the_end(conn, seconds):
    if "share-the-port" not in sys.argv:
        listener.close()
    answer(conn, "dying")
    time.sleep(seconds)
    os._exit(0)


def exit_slowly(conn, seconds):
    server, (attached, tell) = os.getpid(), os.pipe()
    libc.prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY)
    if os.fork() == 0:
        assert libc.ptrace(PTRACE_SEIZE, server, 0, PTRACE_O_TRACEEXIT) == 0
        os.write(tell, b"!")
        os.waitpid(server, 0)
        delay_the_end(conn, seconds)
    os.read(attached, 1)
    os._exit(3)


def leave_a_signal_pending(conn, seconds):
    server = os.getpid()
    if libc.syscall(SYS_CLONE, CLONE_VFORK | signal.SIGCHLD, 0, 0, 0, 0) == 0:  # The parent takes no signal until this child ends.
        os.kill(server, signal.SIGTERM)
        delay_the_end(conn, seconds)


listener = socket.create_server(("", int(sys.argv[1])))
count = 0
while True:
    conn = listener.accept()[0]
    words = conn.recv(65536).decode().split()
    path, _, query = (words[1] if words else "").partition("?")
    if path == "/exit":
        exit_slowly(conn, int(query))
    elif path == "/signal":
        leave_a_signal_pending(conn, int(query))
    elif path == "/pid":
        answer(conn, str(os.getpid()))
    elif path == "/kill":
        os.kill(int(query), signal.SIGKILL)
        answer(conn, "killed")
    elif path:
        count += 1
        answer(conn, str(count))
