"""A guest may answer before it has read the request's body, and a response has no limit.

The guest ignores a body of 20 KB, writes an answer of 8 MiB, and closes. --control has it read the body first.
"""

from rigs.deployed import Cluster
from rigs.script import CONTROL, main

SERVER = """
import socket
def serve(listener):
    while True:
        connection, _ = listener.accept()
        text = b""
        while not text.endswith(b"\\r\\n\\r\\n") and (byte := connection.recv(1)):
            text += byte
        if READS and text:
            connection.makefile("rb").read(20000)
        if text:
            connection.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 8388608\\r\\n\\r\\n" + bytes(8 << 20))
        connection.close()
threading.Thread(target=serve, args=(socket.create_server(("", 8081)),), daemon=True).start()
"""


def test():
    c = Cluster()
    c.alone()
    c.template()
    c.create("a", f"READS = {CONTROL}" + SERVER)
    answers = [c.call("POST", "/v1/actors/a/http/", bytes(20000), Torpor_Port="8081") for _ in range(10)]
    broken = [a for a in answers if len(a.body) != 8 << 20]
    return not broken, f"{len(broken)} of 10 answers were not whole {broken[:1]}"


main(test)
