"""Stories about what the guest's kernel holds: namespaces, sockets, and the like.

A story is a generator. POST /NAME runs it up to its next yield, and the test then puts the actor to sleep.
`kernel.py NAME` tells one with no sandbox, to show that it asks only for what Linux does.
"""
import contextlib
import ctypes
import errno
import fcntl
import hashlib
import http.server
import os
import select
import socket
import struct
import subprocess
import sys
import time
import traceback

libc = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWNET = 0x20000, 0x10000000, 0x40000000
MS_BIND = 0x1000
PATIENCE = 60  # seconds; it only ends a wait that would never end
socket.setdefaulttimeout(PATIENCE)


def equal(got, want):
    assert got == want, f"got {got!r:.300}, want {want!r:.300}"


@contextlib.contextmanager
def fails(code):
    try:
        yield
    except OSError as e:
        equal(errno.errorcode.get(e.errno, e), errno.errorcode[code])
    else:
        raise AssertionError(f"no {errno.errorcode[code]}")


def checked(result):
    """Raises the error of a call to libc that failed."""
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def read(path):
    with open(path) as f:
        return f.read()


def write(path, text):
    with open(path, "w") as f:
        f.write(text)


def blob(name, size):
    return hashlib.shake_128(str(name).encode()).digest(size)


def receive(sock, size):
    data = bytearray()
    while len(data) < size:
        part = sock.recv(size - len(data))
        assert part, "the connection ended"
        data += part
    return bytes(data)


def enter_user_namespace():
    checked(libc.unshare(CLONE_NEWUSER | CLONE_NEWNS))
    write("/proc/self/setgroups", "deny")
    write("/proc/self/uid_map", "0 0 1")
    write("/proc/self/gid_map", "0 0 1")


def set_up(name):
    siocsifflags, iff_up = 0x8914, 1
    with socket.socket(type=socket.SOCK_DGRAM) as s:
        flags = struct.unpack_from("16sH", fcntl.ioctl(s, 0x8913, struct.pack("40s", name.encode())))[1]
        fcntl.ioctl(s, siocsifflags, struct.pack("16sH22x", name.encode(), flags | iff_up))


def enter_network_namespace():
    """Moves into a new network namespace whose loopback is up."""
    checked(libc.unshare(CLONE_NEWNET))
    set_up("lo")


def this_network():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def switch_to(network):
    checked(libc.setns(network, CLONE_NEWNET))


# The root file system has no `ip`, so these speak netlink. The numbers are those of <linux/rtnetlink.h> and <linux/if_link.h>.
RTM_NEWLINK, RTM_DELLINK, RTM_NEWADDR, RTM_NEWROUTE = 16, 17, 20, 24
IFLA_ADDRESS, IFLA_IFNAME, IFLA_MASTER, IFLA_LINKINFO, IFLA_NET_NS_FD = 1, 3, 10, 18, 28
NLM_F_CREATE = 0x400


def attribute(kind, data):
    return struct.pack("HH", 4 + len(data), kind) + data + bytes(-len(data) % 4)


def netlink(kind, body, flags=NLM_F_CREATE):
    request_with_ack = 5
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as s:
        s.send(struct.pack("IHHII", 16 + len(body), kind, request_with_ack | flags, 1, 0) + body)
        code = -struct.unpack_from("i", s.recv(4096), 16)[0]
    if code:
        raise OSError(code, os.strerror(code))


def link_message(name, index=0):
    return struct.pack("4xi8x", index) + attribute(IFLA_IFNAME, name.encode() + b"\0")


def add_link(name, kind, data=b""):
    netlink(RTM_NEWLINK, link_message(name) + attribute(IFLA_LINKINFO, attribute(1, kind) + data))
    set_up(name)


def add_veth(name, peer, peer_network):
    description = link_message(peer) + attribute(IFLA_NET_NS_FD, struct.pack("I", peer_network))
    add_link(name, b"veth", attribute(2, attribute(1, description)))


def add_address(name, address, prefix):
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    packed = socket.inet_pton(family, address)
    no_duplicate_detection = 2
    header = struct.pack("BBBxI", family, prefix, no_duplicate_detection, socket.if_nametoindex(name))
    netlink(RTM_NEWADDR, header + attribute(1, packed) + attribute(2, packed))


class Traffic:
    """A listener, a connection that it has not accepted, one that it has, and two UDP sockets, with unread bytes in all."""

    SIZE = 30000

    def __init__(self, host, go_to_client=lambda: None):
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self.listener = socket.create_server((host, 0), family=family)
        self.udp_server = socket.socket(family, socket.SOCK_DGRAM)
        self.udp_server.bind((host, 0))
        self.waiting = socket.create_server((host, 0), family=family)
        go_to_client()
        self.spares = [socket.socket(family) for _ in range(10)]
        self.udp_client = socket.socket(family, socket.SOCK_DGRAM)
        self.udp_client.connect(self.udp_server.getsockname())
        self.client = self.connect(self.listener)
        self.server = None
        self.round = 0
        self.send()

    def connect(self, listener):
        s = self.spares.pop()
        s.connect(listener.getsockname())
        return s

    def send(self):
        self.round += 1
        self.unaccepted = self.connect(self.waiting)
        for s in self.client, self.unaccepted, self.udp_client:
            s.sendall(blob(self.round, self.SIZE))

    def check(self):
        """Reads all that was sent, and sends more."""
        want = blob(self.round, self.SIZE)
        self.server = self.server or self.listener.accept()[0]
        equal(receive(self.server, self.SIZE), want)
        with self.waiting.accept()[0] as accepted:
            equal(receive(accepted, self.SIZE), want)
        equal(self.udp_server.recv(1 << 16), want)
        self.server.sendall(b"back")
        equal(receive(self.client, 4), b"back")
        self.send()


def loopback_traffic():
    return [Traffic(host) for host in ("127.0.0.1", "127.0.0.9", "::1")]


def unshare_command():
    """Debian's own unshare, as a coding agent's sandbox runs it."""
    child = subprocess.Popen(["unshare", "-rn", sys.executable, __file__, "loopback_on_request"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for _ in range(3):
        os.write(child.stdin.fileno(), b"\n")
        equal(child.stdout.readline(), b"ok\n")
        yield
    child.stdin.close()
    equal(child.wait(), 0)
    yield


def loopback_on_request():
    set_up("lo")
    traffic = loopback_traffic()
    for _ in sys.stdin:
        for t in traffic:
            t.check()
        print("ok", flush=True)
        yield


def lone_listener():
    enter_user_namespace()
    enter_network_namespace()
    listener = socket.create_server(("127.0.0.1", 8080))  # the root namespace has its own listener on that port
    yield
    client = socket.create_connection(("127.0.0.1", 8080))
    client.send(b"!")
    equal(listener.accept()[0].recv(1), b"!")


def nested_networks():
    """Each namespace is made after a restore, inside the one before. Only their sockets keep the older ones alive."""
    traffic = []
    for _ in range(3):
        enter_user_namespace()
        enter_network_namespace()
        traffic += loopback_traffic()
        yield
        for t in traffic:
            t.check()


def networks_with_no_process():
    """One namespace is kept alive by a descriptor, and one by a bind mount. They keep their addresses, and a loopback stays down."""
    enter_user_namespace()
    enter_network_namespace()
    add_address("lo", "10.1.1.1", 32)
    by_descriptor = this_network()
    enter_network_namespace()
    add_address("lo", "10.2.2.2", 32)
    write("/tmp/network", "")
    checked(libc.mount(b"/proc/thread-self/ns/net", b"/tmp/network", None, MS_BIND, None))
    checked(libc.unshare(CLONE_NEWNET))
    yield
    with fails(errno.ENETUNREACH):
        socket.create_connection(("127.0.0.1", 1))
    switch_to(by_descriptor)
    traffic = [Traffic("10.1.1.1")]
    switch_to(os.open("/tmp/network", os.O_RDONLY))
    traffic.append(Traffic("10.2.2.2"))
    yield
    for t in traffic:
        t.check()


def dead_networks():
    """Namespaces end with connections in TIME-WAIT and with bytes unsent, both before a sleep and after one."""
    enter_user_namespace()
    for _ in range(3):
        for _ in range(5):
            enter_network_namespace()
            read("/proc/thread-self/net/dev")
            ended = Traffic("127.0.0.1")
            ended.check()
            ended.client.setblocking(False)
            ended.client.send(bytes(8 << 20))
            del ended
        enter_network_namespace()
        last = Traffic("127.0.0.1")
        yield
        last.check()


def veth_and_bridge():
    """Two namespaces are joined by veth pairs, through a bridge in a third."""
    enter_user_namespace()
    networks = []
    for _ in range(3):
        enter_network_namespace()
        networks.append(this_network())
    add_link("bridge", b"bridge")
    for i in range(2):
        add_veth(f"port{i}", "eth0", networks[i])
        port = link_message(f"port{i}", socket.if_nametoindex(f"port{i}"))
        netlink(RTM_NEWLINK, port + attribute(IFLA_MASTER, struct.pack("I", socket.if_nametoindex("bridge"))), flags=0)
    for i in range(2):
        switch_to(networks[i])
        set_up("eth0")
        add_address("eth0", f"10.0.0.{i + 1}", 24)
        add_address("eth0", f"fd00::{i + 1}", 64)
    traffic = []
    for host in "10.0.0.1", "fd00::1":
        switch_to(networks[0])
        traffic.append(Traffic(host, lambda: switch_to(networks[1])))
    links = socket.if_nameindex()
    for _ in range(3):
        yield
        equal(socket.if_nameindex(), links)
        for t in traffic:
            t.check()
    netlink(RTM_DELLINK, link_message("eth0", socket.if_nametoindex("eth0")), flags=0)
    switch_to(networks[2])
    yield
    equal([name for _, name in socket.if_nameindex()], ["lo", "bridge", "port0"])


def joined_networks():
    """Returns two new namespaces, 10.0.0.1 and 10.0.0.2, that a veth pair joins. It leaves the caller in the second."""
    enter_user_namespace()
    enter_network_namespace()
    first = this_network()
    enter_network_namespace()
    second = this_network()
    add_veth("eth0", "eth0", first)
    for network, address in (first, "10.0.0.1"), (second, "10.0.0.2"):
        switch_to(network)
        set_up("eth0")
        add_address("eth0", address, 24)
    return first, second


def retransmission():
    """A segment that was lost just before a sleep is sent again after it."""
    first, second = joined_networks()
    listener = socket.create_server(("10.0.0.2", 0))
    switch_to(first)
    client = socket.create_connection(listener.getsockname())
    server = listener.accept()[0]
    # The segment is lost because the receiver has changed its Ethernet address.
    switch_to(second)
    index = socket.if_nametoindex("eth0")
    with socket.socket() as s:
        siocgifhwaddr = 0x8927
        original = fcntl.ioctl(s, siocgifhwaddr, struct.pack("40s", b"eth0"))[18:24]
    netlink(RTM_NEWLINK, link_message("eth0", index) + attribute(IFLA_ADDRESS, b"\2other"), flags=0)
    client.send(b"again")
    yield
    netlink(RTM_NEWLINK, link_message("eth0", index) + attribute(IFLA_ADDRESS, original), flags=0)
    equal(receive(server, 5), b"again")


def ip_fragments():
    """A datagram that comes in fragments starts a timer of 30 s, and the sentry must survive its end."""
    first, _ = joined_networks()
    yield
    Traffic("10.0.0.2", lambda: switch_to(first)).check()
    time.sleep(31)


class Handler(http.server.BaseHTTPRequestHandler):
    story = None

    def do_POST(self):
        try:
            Handler.story = Handler.story or globals()[self.path[1:]]()
            answer = next(Handler.story, "done") or "sleep"
        except Exception:
            answer = traceback.format_exc()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer.encode())))
        self.end_headers()
        self.wfile.write(answer.encode())

    def log_message(self, *_):
        pass


if sys.argv[1:]:
    for _ in globals()[sys.argv[1]]():
        pass
else:
    http.server.HTTPServer(("", 8080), Handler).serve_forever()
