"""A DELETE must fence and remove an actor on a healthy cluster, however busy that actor is.

The cluster's store is a shared folder, so its nodes have no log, as on a bucket. Clients keep one actor busy, and it is deleted.
That is tried with up to 40 actors. --control stops the clients just before each DELETE.
"""

import http.client
import threading
import time

from rigs.notes import Cluster
from rigs.script import CONTROL, main, need

GUEST = r"""
import socket
server = socket.create_server(("", 8080))
while True:
    connection, _ = server.accept()
    try:
        if connection.recv(4096):
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
    except OSError:
        pass
    connection.close()
"""
CLIENTS = 128
WAIT = "2s"  # The DELETE of an idle actor takes about 30 ms. The default wait of 10 s runs out too, but less often.


class FolderCluster(Cluster):
    def start(self):
        super().start("--nodes", "3", "--netns", "--store", self.temp + "/store")


def delete_while_busy(cluster, actor):
    """Returns the answer to the DELETE, how long it took, and how many requests the actor answered meanwhile."""
    stop, served = threading.Event(), []

    def client():
        connection, until = http.client.HTTPConnection(cluster.nodes[0].router, timeout=30), time.time() + 30
        while not stop.is_set() and time.time() < until:
            connection.request("GET", f"/v1/actors/{actor}/http/", headers={"Authorization": "Bearer " + cluster.token})
            response = connection.getresponse()
            response.read()
            if response.status == 200:
                served.append(time.time())

    clients = [threading.Thread(target=client) for _ in range(CLIENTS)]
    for thread in clients:
        thread.start()
    time.sleep(1.5)
    if CONTROL:
        stop.set()
        for thread in clients:
            thread.join()
    began = time.time()
    answer = cluster.call("DELETE", "/v1/actors/" + actor, head={"Torpor-Wait": WAIT}, via=cluster.nodes[1])
    ended = time.time()
    stop.set()
    for thread in clients:
        thread.join()
    need(served, "the actor answered nothing")
    return answer, ended - began, sum(began < at < ended for at in served)


def test():
    with FolderCluster() as cluster:
        cluster.template(
            "app", "--checkpoint-every", "1m", guest=GUEST
        )  # A cut stops the deliveries for a moment, which lets a DELETE through.
        times = []
        while len(times) < 40:
            actor = f"a{len(times)}"
            cluster.create(actor, "app")
            need(cluster.op(actor).ok, "the actor did not answer")
            answer, took, served = delete_while_busy(cluster, actor)
            times.append(took)
            print(f"DELETE of {actor} took {took:.2f} s, in which the actor answered {served} requests: {answer}")
            if not answer.ok:
                need(served > 100, "the cluster was too slow to tell")
                return (
                    False,
                    f"a DELETE got {answer.status} {answer.code} after {took:.1f} s on a healthy cluster, "
                    f"and a request then got {cluster.op(actor).status}",
                )
        return True, f"all {len(times)} DELETEs succeeded, and the slowest took {max(times):.2f} s"


main(test)
