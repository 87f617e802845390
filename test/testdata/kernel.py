"""Stories about what the guest's kernel holds: namespaces, sockets, and the like.

A story is a generator called story_NAME. POST /NAME runs it up to its next yield, and the test then puts the actor to sleep.
`kernel.py story_NAME` tells one with no sandbox, to show that it asks only for what Linux does.
"""
import contextlib
import ctypes
import errno
import fcntl
import hashlib
import http.server
import mmap
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback
import tty

libc = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS, CLONE_NEWUTS, CLONE_NEWIPC = 0x20000, 0x4000000, 0x8000000
CLONE_NEWUSER, CLONE_NEWPID, CLONE_NEWNET = 0x10000000, 0x20000000, 0x40000000
MS_RDONLY, MS_REMOUNT, MS_BIND, MS_REC, MNT_DETACH = 1, 0x20, 0x1000, 0x4000, 2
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


def mount(source, target, kind="", flags=0, options=""):
    checked(libc.mount(source.encode(), target.encode(), kind.encode(), ctypes.c_ulong(flags), options.encode()))


def make_folders(*paths):
    for path in paths:
        os.makedirs(path)


def syscall(number, *args):
    """Makes a call that libc has no function for, by its number on x86-64."""
    return checked(libc.syscall(number, *(ctypes.c_long(a) if isinstance(a, int) else a for a in args)))


def fork(function):
    """Runs function in a child, which exits with status 0 if that returns."""
    pid = os.fork()
    if pid == 0:
        try:
            function()
            os._exit(0)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)
    return pid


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


def story_unshare_command():
    """Debian's own unshare, as a coding agent's sandbox runs it."""
    command = ["unshare", "-rn", sys.executable, __file__, "child_loopback"]
    child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for _ in range(3):
        os.write(child.stdin.fileno(), b"\n")
        equal(child.stdout.readline(), b"ok\n")
        yield
    child.stdin.close()
    equal(child.wait(), 0)
    yield


def child_loopback():
    set_up("lo")
    traffic = loopback_traffic()
    for _ in sys.stdin:
        for t in traffic:
            t.check()
        print("ok", flush=True)
        yield


def story_lone_listener():
    enter_user_namespace()
    enter_network_namespace()
    listener = socket.create_server(("127.0.0.1", 8080))  # the root namespace has its own listener on that port
    yield
    client = socket.create_connection(("127.0.0.1", 8080))
    client.send(b"!")
    equal(listener.accept()[0].recv(1), b"!")


def story_nested_networks():
    """Each namespace is made after a restore, inside the one before. Only their sockets keep the older ones alive."""
    traffic = []
    for _ in range(3):
        enter_user_namespace()
        enter_network_namespace()
        traffic += loopback_traffic()
        yield
        for t in traffic:
            t.check()


def story_networks_with_no_process():
    """One namespace is kept alive by a descriptor, and one by a bind mount. They keep their addresses, and a loopback stays down."""
    enter_user_namespace()
    enter_network_namespace()
    add_address("lo", "10.1.1.1", 32)
    by_descriptor = this_network()
    enter_network_namespace()
    add_address("lo", "10.2.2.2", 32)
    write("/tmp/network", "")
    mount("/proc/thread-self/ns/net", "/tmp/network", flags=MS_BIND)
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


def story_dead_networks():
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


def story_veth_and_bridge():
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


def story_retransmission():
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


def story_ip_fragments():
    """A datagram that comes in fragments starts a timer of 30 s, and the sentry must survive its end."""
    first, _ = joined_networks()
    yield
    Traffic("10.0.0.2", lambda: switch_to(first)).check()
    time.sleep(31)


def story_deleted_interface():
    """Sockets outlive the interface that they used, and one of them is still connecting."""
    first, _ = joined_networks()
    traffic = Traffic("10.0.0.2", lambda: switch_to(first))
    connecting = socket.socket()
    connecting.setblocking(False)
    connecting.connect_ex(("10.0.0.77", 80))
    netlink(RTM_DELLINK, link_message("eth0", socket.if_nametoindex("eth0")), flags=0)
    for _ in range(2):
        yield
        for s in traffic.client, traffic.udp_client, connecting:
            s.setblocking(False)
            with contextlib.suppress(OSError):  # all that matters is that the sentry survives
                s.send(b"x")


def story_tun():
    """A tun device, as slirp4netns and pasta use, holds a packet that nobody has read."""
    enter_user_namespace()
    enter_network_namespace()
    tun = os.open("/dev/net/tun", os.O_RDWR)
    tunsetiff, iff_tun = 0x400454CA, 1
    fcntl.ioctl(tun, tunsetiff, struct.pack("16sH22x", b"tun0", iff_tun))
    set_up("tun0")
    add_address("tun0", "10.0.0.1", 24)
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"hello", ("10.0.0.2", 53))
    yield
    packet = b""
    while not packet.endswith(b"hello"):  # IPv6 sends packets of its own
        assert readable(tun), "the packet is lost"
        packet = os.read(tun, 2000)
    os.close(tun)
    yield
    equal(socket.if_nameindex(), [(1, "lo")])


def story_firewall():
    """A policy of DROP, as `iptables-legacy -P INPUT DROP` sets it. The structures are those of <linux/netfilter_ipv4/ip_tables.h>."""
    enter_user_namespace()
    enter_network_namespace()
    control = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    get_info, get_entries, set_replace = 64, 65, 64

    def get(option, request):
        buffer = ctypes.create_string_buffer(request, len(request))
        checked(libc.getsockopt(control.fileno(), socket.IPPROTO_IP, option, buffer, ctypes.byref(ctypes.c_int(len(request)))))
        return buffer.raw

    def set_input_policy(verdict):
        name, valid_hooks, hooks, count, size = struct.unpack("32sI40sII", get(get_info, struct.pack("84s", b"filter")))
        rules = bytearray(get(get_entries, struct.pack("32sI4x", name, size) + bytes(size))[40:])
        verdict_of_first_rule = 144
        struct.pack_into("i", rules, verdict_of_first_rule, verdict)
        counters = ctypes.create_string_buffer(16 * count)
        header = struct.pack("32sIII40sIP", name, valid_hooks, count, size, hooks, count, ctypes.addressof(counters))
        control.setsockopt(socket.IPPROTO_IP, set_replace, header + rules)

    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("127.0.0.1", 0))
    drop, accept = -1, -2
    set_input_policy(drop)
    for _ in range(2):
        yield
        udp.sendto(b"dropped", udp.getsockname())
    set_input_policy(accept)
    yield
    udp.sendto(b"accepted", udp.getsockname())
    equal(udp.recv(9), b"accepted")


def story_redirected_connection():
    """A connection that `iptables-legacy -t nat -A OUTPUT -p tcp -j REDIRECT --to-ports PORT` has redirected."""
    enter_user_namespace()
    enter_network_namespace()
    server = socket.create_server(("127.0.0.1", 0))
    control = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    get_info, get_entries, set_replace, output, original_destination = 64, 65, 64, 3, 80

    def get(option, request):
        buffer = ctypes.create_string_buffer(request, len(request))
        checked(libc.getsockopt(control.fileno(), socket.IPPROTO_IP, option, buffer, ctypes.byref(ctypes.c_int(len(request)))))
        return buffer.raw

    name, valid_hooks, *offsets, count, size = struct.unpack("32sI10III", get(get_info, struct.pack("84s", b"nat")))
    rules = get(get_entries, struct.pack("32sI4x", name, size) + bytes(size))[40:]
    port = struct.pack("!H", server.getsockname()[1])
    rule = struct.pack("80xH6xHH20x", socket.IPPROTO_TCP, 112, 168) + struct.pack("H30sII8x2s2s4x", 56, b"REDIRECT", 1, 2, port, port)
    at = offsets[output]
    starts = [n + len(rule) * (n > at) for n in offsets[:5]]
    policies = [n + len(rule) * (n >= at) for n in offsets[5:]]
    counters = ctypes.create_string_buffer(16 * count)
    header = struct.pack("32sIII10IIP", name, valid_hooks, count + 1, size + len(rule), *starts, *policies, count, ctypes.addressof(counters))
    control.setsockopt(socket.IPPROTO_IP, set_replace, header + rules[:at] + rule + rules[at:])

    client = socket.create_connection(("127.0.0.1", 9))
    accepted = server.accept()[0]
    for _ in range(2):
        client.send(b"unread")
        yield
        accepted.send(b"answer")
        equal((receive(client, 6), receive(accepted, 6)), (b"answer", b"unread"))
        equal(struct.unpack_from("!2xH", accepted.getsockopt(socket.IPPROTO_IP, original_destination, 16)), (9,))
    client.shutdown(socket.SHUT_WR)
    equal(accepted.recv(1), b"")
    yield
    accepted.send(b"answer")
    accepted.close()
    equal((receive(client, 6), client.recv(1)), (b"answer", b""))


def story_cpuid_loop():
    """Processes that run nothing but CPUID, which the sentry emulates, can be stopped for a save."""
    code = mmap.mmap(-1, 4096, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    code.write(bytes.fromhex("31c0 0fa2 ebfa"))  # again: xor eax, eax; cpuid; jmp again
    loop = ctypes.CFUNCTYPE(None)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
    children = [fork(loop) for _ in range(2)]
    for _ in range(8):
        time.sleep(0.05)
        yield
    for pid in children:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)


def story_pivot_root():
    """A root of its own, as bubblewrap makes one, with its own host name."""
    enter_user_namespace()
    checked(libc.unshare(CLONE_NEWUTS))
    socket.sethostname("inner")
    make_folders("/tmp/root", "/tmp/work")
    write("/tmp/secret", "hidden")
    mount("tmpfs", "/tmp/root", "tmpfs")
    os.chdir("/tmp/root")
    make_folders("usr", "work", "proc", "old")
    os.symlink("usr/lib", "lib")
    os.symlink("usr/lib64", "lib64")
    write("file", "")
    for source, target in ("/usr", "usr"), ("/tmp/work", "work"), ("/proc", "proc"), ("/tmp/secret", "file"):
        mount(source, target, flags=MS_BIND | MS_REC)
    mount("", "usr", flags=MS_BIND | MS_REMOUNT | MS_RDONLY)
    syscall(155, b".", b"old")  # pivot_root
    checked(libc.umount2(b"/old", MNT_DETACH))
    mounts = read("/proc/self/mountinfo")
    for i in range(2):
        write(f"/work/{i}", "kept")
        yield
        equal(read("/proc/self/mountinfo"), mounts)
        equal(subprocess.check_output(["/usr/bin/cat", "/file", f"/work/{i}"]), b"hiddenkept")
        equal(socket.gethostname(), "inner")
        with fails(errno.EROFS):
            write("/usr/new", "")


def story_mounts_with_no_name():
    """Mounts are in use after they are detached, and after their sources are deleted, replaced or renamed."""
    enter_user_namespace()
    os.chdir("/tmp")
    make_folders("detached", "source", "bound", "gone", "bound-gone", "moved", "bound-moved")
    mount("tmpfs", "detached", "tmpfs")
    for source, target in ("source", "bound"), ("gone", "bound-gone"), ("moved", "bound-moved"):
        mount(source, target, flags=MS_BIND)
    write("config", "old")
    write("bound-config", "")
    mount("config", "bound-config", flags=MS_BIND)
    files = [open(f"{folder}/file", "w+b", buffering=0) for folder in ("detached", "bound")]
    for f in files:
        f.write(b"kept")
    for folder in b"detached", b"bound":
        checked(libc.umount2(folder, MNT_DETACH))
    os.rmdir("gone")
    os.rename("moved", "moved-on")
    write("new", "new")
    os.rename("new", "config")
    for i in range(2):
        yield
        equal([os.pread(f.fileno(), 9, 0) for f in files], [b"kept", b"kept"])
        equal((read("config"), read("bound-config")), ("new", "old"))
        write(f"bound-moved/{i}", "seen")
        equal(read(f"moved-on/{i}"), "seen")


def overlay(upper):
    os.chdir("/tmp")
    make_folders("lower/folder", f"{upper}/upper", f"{upper}/work", "merged")
    for name in "kept", "changed", "deleted", "in-use":
        write(f"lower/{name}", name)
    mount("overlay", "merged", "overlay", options=f"lowerdir=/tmp/lower,upperdir={upper}/upper,workdir={upper}/work,userxattr")
    os.chdir("merged")
    write("changed", "new")
    os.unlink("deleted")
    files = [open("in-use", "r+b"), open("nameless", "w+b")]
    os.pwrite(files[1].fileno(), b"nameless", 0)
    maps = [mmap.mmap(f.fileno(), 0) for f in files]
    os.unlink("in-use")
    os.unlink("nameless")
    inode = os.stat("changed").st_ino
    for _ in range(2):
        yield
        equal(sorted(os.listdir()), ["changed", "folder", "kept"])
        equal((read("kept"), read("changed"), os.stat("changed").st_ino), ("kept", "new", inode))
        equal([m[:] for m in maps], [b"in-use", b"nameless"])


def story_overlay_on_tmpfs():
    enter_user_namespace()
    make_folders("/tmp/ram")
    mount("tmpfs", "/tmp/ram", "tmpfs")
    yield from overlay("/tmp/ram")


def story_overlay_on_volume():
    enter_user_namespace()
    yield from overlay("/tmp/disk")


def story_mapped_file_is_copied_up():
    enter_user_namespace()
    os.chdir("/tmp")
    make_folders("lower", "upper", "work", "merged")
    changes = {"chmod": lambda name: os.chmod(name, 0o700), "touch": os.utime, "rename": lambda name: os.rename(name, "renamed"),
               "link": lambda name: os.link(name, "linked"), "open": lambda name: os.close(os.open(name, os.O_WRONLY))}
    for name in changes:
        write(f"lower/{name}", name)
    mount("overlay", "merged", "overlay", options="lowerdir=/tmp/lower,upperdir=/tmp/upper,workdir=/tmp/work,userxattr")
    os.chdir("merged")
    maps = {name: mmap.mmap(os.open(name, os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) for name in changes}
    for name, change in changes.items():
        change(name)
    for _ in range(2):
        yield
        equal([m[:].decode() for m in maps.values()], list(maps))


def story_symlinks_are_copied_up():
    enter_user_namespace()
    os.chdir("/tmp")
    make_folders("lower", "lower/app", "upper", "work", "merged")
    changes = {"chown": lambda name: os.lchown(name, 0, 0), "touch": lambda name: os.utime(name, follow_symlinks=False),
               "rename": lambda name: os.rename(name, "renamed"), "link": lambda name: os.link(name, "linked", follow_symlinks=False)}
    for name in *changes, "app/tool":
        os.symlink("target", f"lower/{name}")
    mount("overlay", "merged", "overlay", options="lowerdir=/tmp/lower,upperdir=/tmp/upper,workdir=/tmp/work,userxattr")
    os.chdir("merged")
    for name, change in changes.items():
        change(name)
    os.rename("app", "old")
    yield
    equal({os.readlink(name) for name in ("chown", "touch", "renamed", "link", "linked", "old/tool")}, {"target"})


def story_stream_is_read_into_a_mapped_file():
    data = blob("stream", 5000)
    with open("/tmp/mapped", "w+b") as file:
        file.truncate(1 << 20)
        view = memoryview(mmap.mmap(file.fileno(), 0))
    ours, theirs = socket.socketpair()
    for at, parts in (0, [5000]), (20_000, [100_000]), (200_000, [1000, 3000, 50_000]):
        theirs.sendall(data)
        yield
        starts = [at + sum(parts[:i]) for i in range(len(parts))]
        equal(os.readv(ours.fileno(), [view[start:start + size] for start, size in zip(starts, parts)]), len(data))
        equal(bytes(view[at:at + len(data)]), data)


def story_neighbours_in_a_tmpfs_are_read_and_then_written():
    """Named semaphores lie so: small files that are side by side, both in the address space and in the sandbox's memory."""
    maps = []
    for order in 1, -1:
        files = [os.open(f"/dev/shm/neighbour{order}.{n}", os.O_RDWR | os.O_CREAT) for n in range(16)]
        for file in files:
            os.write(file, bytes(4096))
        maps += [mmap.mmap(file, 0) for file in files[::order]]
    for value in 0, 1:
        equal({m[0] for m in maps}, {value})
        for m in maps:
            m[0] += 1
        yield


def story_corked_parts_are_sent():
    """Each part is held back for 200 ms at most, and the last goes at the close."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        reader = socket.create_connection(server.getsockname(), timeout=PATIENCE)
        writer, _ = server.accept()
    writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    for part in b"one", b"two":
        writer.send(part)
        equal(receive(reader, len(part)), part)
    writer.send(b"three")
    writer.close()
    yield
    equal(receive(reader, 5), b"three")
    equal(reader.recv(1), b"")


def story_long_writes_to_a_terminal():
    """A blocking write to either side waits for its reader, and takes every byte."""
    data = blob("terminal", 400_000)
    sides = os.openpty()
    tty.setraw(sides[1])
    for writer, reader in sides, sides[::-1]:
        for pieces in [data], [data[:200_000], data[200_000:]]:
            counts = []
            thread = threading.Thread(target=lambda *args: counts.append(os.writev(*args)), args=(writer, pieces), daemon=True)
            thread.start()
            select.select([reader], [], [], PATIENCE)
            yield
            got = b""
            while len(got) < (counts or [len(data)])[0] and select.select([reader], [], [], PATIENCE)[0]:
                got += os.read(reader, len(data))
            thread.join(PATIENCE)
            equal(counts, [len(data)])
            equal(got, data)


def serve_fuse(device):
    """Serves a file system that has only folders, and is slow to make them. The structures are those of <linux/fuse.h>."""
    lookup, getattr_, mkdir, init, unanswered = 1, 3, 9, 26, (2, 36, 42)
    nodes = {}

    def attributes(node):
        return struct.pack("Q52xII20x", node, 0o40755, 2)

    while True:
        request = os.read(device, 1 << 21)
        opcode, unique, node = struct.unpack_from("4xIQQ", request)
        name = request[48:] if opcode == mkdir else request[40:]
        error, body = 0, b""
        if opcode in unanswered:
            continue
        elif opcode == init:
            body = struct.pack("II12xI40x", 7, 31, 4096)
        elif opcode == getattr_:
            body = bytes(16) + attributes(node)
        elif opcode == mkdir and name not in nodes:
            time.sleep(0.02)
            nodes[name] = len(nodes) + 2
        elif opcode != lookup or name not in nodes:
            error = {mkdir: errno.EEXIST, lookup: errno.ENOENT}.get(opcode, errno.ENOSYS)
        if opcode in (mkdir, lookup) and not error:
            body = struct.pack("Q32x", nodes[name]) + attributes(nodes[name])
        with contextlib.suppress(OSError):  # the request may have been given up
            os.write(device, struct.pack("IiQ", 16 + len(body), -error, unique) + body)


def story_fuse():
    """A call to a FUSE server in the guest is made once, though nearly every save finds the server at work on one."""
    enter_user_namespace()
    make_folders("/tmp/fuse")
    device = os.open("/dev/fuse", os.O_RDWR)
    mount("story", "/tmp/fuse", "fuse", options=f"fd={device},rootmode=40000,user_id=0,group_id=0")
    server = fork(lambda: serve_fuse(device))

    def make_new_folders():
        n = 0
        while not os.path.exists("/tmp/enough"):
            n += 1
            os.mkdir(f"/tmp/fuse/{n}")

    client = fork(make_new_folders)
    for _ in range(4):
        time.sleep(0.1)
        yield
    write("/tmp/enough", "")
    status = os.waitpid(client, 0)[1]
    os.kill(server, signal.SIGKILL)
    equal(status, 0)


def story_pid_namespace():
    """Debian's unshare, with every kind of namespace. The shell in it is pid 1, and pids go on from where they were."""
    command = "unshare -r --pid --fork --mount-proc --ipc --uts --net sh -c".split() + ["while read x; do sh -c 'echo $PPID $$'; done"]
    child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for pid in 2, 3, 4:
        os.write(child.stdin.fileno(), b"\n")
        equal(child.stdout.readline(), b"1 %d\n" % pid)
        yield


SYS_GETPPID = 110


def filter_getppid(action):
    """Installs a seccomp filter that answers getppid with an action, and allows all else."""
    load_number, jump_if_equal, give, allow = 0x20, 0x15, 0x06, 0x7FFF0000
    program = [(load_number, 0, 0, 0), (jump_if_equal, 0, 1, SYS_GETPPID), (give, 0, 0, action), (give, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *line) for line in program))
    syscall(157, 38, 1, 0, 0, 0)  # prctl(PR_SET_NO_NEW_PRIVS)
    syscall(317, 1, 0, struct.pack("HP", len(program), ctypes.addressof(code)))  # seccomp(SECCOMP_SET_MODE_FILTER)


def story_seccomp():
    seccomp_ret_errno = 0x50000
    filter_getppid(seccomp_ret_errno | errno.EXDEV)
    yield
    with fails(errno.EXDEV):
        syscall(SYS_GETPPID)


PTRACE_TRACEME, PTRACE_CONT, PTRACE_SYSCALL, PTRACE_SETOPTIONS = 0, 7, 24, 0x4200


def story_ptrace():
    """A traced child sleeps in each kind of stop, as under strace --seccomp-bpf or proot."""
    def traced():
        syscall(101, PTRACE_TRACEME, 0, 0, 0)
        seccomp_ret_trace = 0x7FF00000
        filter_getppid(seccomp_ret_trace)
        signal.raise_signal(signal.SIGSTOP)
        os.getppid()
        os.execv("/bin/true", ["true"])

    pid = fork(traced)
    equal(os.WSTOPSIG(os.waitpid(pid, 0)[1]), signal.SIGSTOP)
    yield
    trace_syscalls, trace_exec, trace_exit, trace_seccomp = 0x1, 0x10, 0x40, 0x80
    syscall(101, PTRACE_SETOPTIONS, pid, 0, trace_syscalls | trace_exec | trace_exit | trace_seccomp)
    # The stops are: seccomp, the end of that call, the start of the next, exec, and exit.
    for request, event in (PTRACE_CONT, 7), (PTRACE_SYSCALL, 0), (PTRACE_SYSCALL, 0), (PTRACE_CONT, 4), (PTRACE_CONT, 6):
        syscall(101, request, pid, 0, 0)
        equal(os.waitpid(pid, 0)[1] >> 16, event)
        yield
    syscall(101, PTRACE_CONT, pid, 0, 0)
    equal(os.waitpid(pid, 0)[1], 0)


def readable(fd):
    return bool(select.select([fd], [], [], PATIENCE)[0])


def story_descriptors():
    """Descriptors that are not files: of a process, memory, a timer, events and signals. And files of /proc, one of a dead process."""
    child = subprocess.Popen(["sleep", "1000"])
    pidfd = os.pidfd_open(child.pid)
    status = open(f"/proc/{child.pid}/status", "rb", buffering=0)
    equal(status.read(5), b"Name:")
    memory = os.open("/proc/self/mem", os.O_RDONLY)
    memfd = os.memfd_create("sealed", os.MFD_ALLOW_SEALING)
    os.write(memfd, b"sealed")
    fcntl.fcntl(memfd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)
    timer = checked(libc.timerfd_create(time.CLOCK_MONOTONIC, 0))
    checked(libc.timerfd_settime(timer, 0, struct.pack("4q", 0, 50_000_000, 0, 50_000_000), None))
    events = os.eventfd(7)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    signals = checked(libc.signalfd(-1, struct.pack("Q120x", 1 << signal.SIGUSR1 - 1), 0))
    signal.raise_signal(signal.SIGUSR1)
    epoll = select.epoll()
    epoll.register(pidfd, select.EPOLLIN)
    yield
    equal(status.read(6), b"\tsleep")
    text = ctypes.create_string_buffer(b"text")
    equal(os.pread(memory, 4, ctypes.addressof(text)), b"text")
    equal(os.pread(memfd, 9, 0), b"sealed")
    with fails(errno.EPERM):
        os.write(memfd, b"x")
    for _ in range(2):
        assert readable(timer) and os.read(timer, 8)
    equal(os.eventfd_read(events), 7)
    equal(os.read(signals, 128)[0], signal.SIGUSR1)
    signal.pidfd_send_signal(pidfd, signal.SIGKILL)
    equal([fd for fd, _ in epoll.poll(PATIENCE)], [pidfd])
    child.wait()
    yield
    with fails(errno.ESRCH):
        signal.pidfd_send_signal(pidfd, signal.SIGKILL)


def story_ipc():
    """System V's memory, semaphores and messages, and a POSIX queue, in an IPC namespace of their own."""
    enter_user_namespace()
    checked(libc.unshare(CLONE_NEWIPC))
    create, remove, get_value = 0o1600, 0, 12
    libc.shmat.restype = ctypes.c_void_p
    segment = checked(libc.shmget(1, 4096, create))
    address = libc.shmat(segment, None, 0)
    ctypes.memmove(address, b"shared", 6)
    checked(libc.shmctl(segment, remove, None))
    semaphore = checked(libc.semget(1, 1, create))
    checked(libc.semop(semaphore, struct.pack("Hhh", 0, 3, 0), 1))
    messages = checked(libc.msgget(1, create))
    checked(libc.msgsnd(messages, struct.pack("q5s", 1, b"hello"), 5, 0))
    queue = checked(libc.mq_open(b"/queue", os.O_CREAT | os.O_RDWR, 0o600, None))
    yield
    equal(ctypes.string_at(address, 6), b"shared")
    equal(libc.semctl(libc.semget(1, 0, 0), 0, get_value), 3)
    message = ctypes.create_string_buffer(13)
    checked(libc.msgrcv(libc.msgget(1, 0), message, 5, ctypes.c_long(0), 0))
    equal(message.raw[8:], b"hello")
    checked(libc.mq_unlink(b"/queue"))
    yield
    os.close(queue)


def story_descriptors_in_flight():
    """Descriptors that only a unix socket's queue holds: a deleted file, a pipe, a listener in a namespace of its own, and that socket."""
    enter_user_namespace()
    enter_network_namespace()
    listener = socket.create_server(("127.0.0.1", 80))
    enter_network_namespace()
    receiver = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    receiver.bind("\0abstract")
    sender = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    sender.connect("\0abstract")
    write("/tmp/gone", "file")
    fds = [os.open("/tmp/gone", os.O_RDONLY), *os.pipe(), listener.detach(), os.dup(receiver.fileno())]
    os.unlink("/tmp/gone")
    os.write(fds[2], b"pipe")
    socket.send_fds(sender, [b"!"], fds)
    for fd in fds:
        os.close(fd)
    yield
    fds = socket.recv_fds(receiver, 1, 5)[1]
    equal((os.read(fds[0], 9), os.read(fds[1], 9)), (b"file", b"pipe"))
    equal(socket.socket(fileno=fds[3]).getsockname(), ("127.0.0.1", 80))
    sender.connect("\0abstract")
    sender.send(b"found")
    equal(receiver.recv(9), b"found")


def story_raw_sockets():
    """Sockets that only the owner of a network namespace may have, with packets waiting in them."""
    enter_user_namespace()
    enter_network_namespace()
    raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    ipv4 = 0x800
    packets = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ipv4))
    packets.bind(("lo", ipv4))
    rtmgrp_ipv4_ifaddr = 0x10
    changes = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
    changes.bind((0, rtmgrp_ipv4_ifaddr))
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("127.0.0.1", 0))
    for i in range(2):
        udp.sendto(b"round %d" % i, udp.getsockname())
        add_address("lo", f"10.0.0.{i + 1}", 32)
        yield
        for s in raw, packets:
            while not s.recv(99).endswith(b"round %d" % i):
                pass
        assert bytes([10, 0, 0, i + 1]) in changes.recv(4096)


def story_blocked_calls():
    """Calls that wait through a sleep end as if there had been none: with no EINTR, and with all their bytes moved."""
    size = 8 << 20
    buffer = ctypes.create_string_buffer(size)
    long_time = struct.pack("qq", 1000, 0)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    calls = {}  # by name: the call, what ends its wait, and what it must return

    def drain(fd):
        left = size
        while left and readable(fd):
            left -= len(os.read(fd, 1 << 20))

    events = os.eventfd(0)
    epoll = select.epoll()
    epoll.register(events, select.EPOLLIN)
    calls["epoll_wait"] = lambda: libc.epoll_wait(epoll.fileno(), buffer, 1, 1000_000), lambda: os.eventfd_write(events, 1), 1
    calls["poll"] = lambda: libc.poll(struct.pack("ihh", events, 1, 0), 1, 1000_000), lambda: None, 1
    usr1 = struct.pack("Q120x", 1 << signal.SIGUSR1 - 1)
    calls["sigtimedwait"] = lambda: libc.sigtimedwait(usr1, None, long_time), lambda: os.kill(os.getpid(), signal.SIGUSR1), signal.SIGUSR1
    semaphore = checked(libc.semget(0, 1, 0o600))
    calls["semop"] = (lambda: libc.semop(semaphore, struct.pack("Hhh", 0, -1, 0), 1),
                      lambda: libc.semop(semaphore, struct.pack("Hhh", 0, 1, 0), 1), 0)
    messages = checked(libc.msgget(0, 0o600))
    calls["msgrcv"] = (lambda: libc.msgrcv(messages, buffer, 1, ctypes.c_long(0), 0),
                       lambda: libc.msgsnd(messages, struct.pack("qb", 1, 1), 1, 0), 1)
    socket.setdefaulttimeout(None)
    a, b = socket.socketpair()
    a.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, long_time)
    calls["recv with a timeout"] = lambda: libc.recv(a.fileno(), buffer, 1, 0), lambda: b.send(b"x"), 1
    c, d = socket.socketpair()
    d.send(b"x")
    calls["recv with MSG_WAITALL"] = lambda: libc.recv(c.fileno(), buffer, 2, socket.MSG_WAITALL), lambda: d.send(b"x"), 2
    r, w = os.pipe()
    calls["write to a pipe"] = lambda: libc.write(w, buffer, size), lambda: drain(r), size
    e, f = socket.socketpair()
    calls["send"] = lambda: libc.send(e.fileno(), buffer, size, 0), lambda: drain(f.fileno()), size
    listener = socket.create_server(("127.0.0.1", 0))
    address = listener.getsockname()
    calls["accept"] = lambda: libc.accept(listener.fileno(), None, None) > 0, lambda: socket.create_connection(address), True
    locked = [open("/tmp/lock", "w") for _ in range(2)]
    fcntl.flock(locked[0], fcntl.LOCK_EX)
    calls["flock"] = lambda: libc.flock(locked[1].fileno(), fcntl.LOCK_EX), locked[0].close, 0

    results = {}

    def wait(name):
        result = calls[name][0]()
        results[name] = errno.errorcode[ctypes.get_errno()] if result == -1 else result

    threads = [threading.Thread(target=wait, args=[name], daemon=True) for name in calls]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    yield
    for _, release, _ in calls.values():
        release()
    for thread in threads:
        thread.join(PATIENCE)
    equal({name: results.get(name) for name, (_, _, want) in calls.items() if results.get(name) != want}, {})


def story_long_write():
    """With -u, Python drops what a short write leaves over. Its pipe is read a little between sleeps."""
    text = blob("text", 200_000).hex()
    write("/tmp/text", text)
    child = subprocess.Popen([sys.executable, "-u", "-c", "print(open('/tmp/text').read(), end='')"], stdout=subprocess.PIPE)
    got = b""
    for _ in range(3):
        got += os.read(child.stdout.fileno(), 50_000)
        time.sleep(0.1)
        yield
    got += child.stdout.read()
    equal(len(got), len(text))
    equal(got.decode(), text)


def story_long_sendfile():
    data = blob("data", 4 << 20)
    with open("/tmp/data", "wb") as f:
        f.write(data)
    sender, receiver = socket.socketpair()
    sender.setblocking(True)
    sent = []
    thread = threading.Thread(target=lambda: sent.append(os.sendfile(sender.fileno(), os.open("/tmp/data", os.O_RDONLY), 0, len(data))))
    thread.start()
    got = b""
    for _ in range(2):
        got += receive(receiver, 100_000)
        time.sleep(0.1)
        yield
    equal(sent, [])
    got += receive(receiver, len(data) - len(got))
    thread.join()
    equal(sent, [len(data)])
    equal(got, data)


def story_many_messages():
    """recvmmsg waits for all of its three messages."""
    sender, receiver = socket.socketpair(type=socket.SOCK_DGRAM)
    receiver.setblocking(True)
    buffers = [ctypes.create_string_buffer(8) for _ in range(3)]
    vectors = [(ctypes.c_size_t * 2)(ctypes.addressof(b), 8) for b in buffers]
    headers = ctypes.create_string_buffer(b"".join(struct.pack("16xQQ32x", ctypes.addressof(v), 1) for v in vectors))
    counts = []
    thread = threading.Thread(target=lambda: counts.append(libc.recvmmsg(receiver.fileno(), headers, 3, 0, None)))
    thread.start()
    for message in b"one", b"two":
        sender.send(message)
        time.sleep(0.1)
        yield
    sender.send(b"three")
    thread.join()
    equal((counts, [b.value for b in buffers]), ([3], [b"one", b"two", b"three"]))


def story_socket_timeout():
    """A timeout ends, though the guest is saved more often than that."""
    socket.setdefaulttimeout(None)
    silent, peer = socket.socketpair()
    silent.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 3, 0))
    waiter = threading.Thread(target=libc.recv, args=[silent.fileno(), ctypes.create_string_buffer(1), 1, 0], daemon=True)
    waiter.start()
    for _ in range(20):
        waiter.join(0.5)
        if not waiter.is_alive():
            return
        yield
    raise AssertionError("a timeout of 3 s has not ended in 10 s")


def story_signal_after_sleep():
    """A real signal still ends a call that has waited through a sleep, with what it would have returned."""
    signal.signal(signal.SIGUSR1, lambda *_: None)
    _, pipe = os.pipe()
    epoll = select.epoll()
    results = {}

    def write_too_much():
        results["write"] = libc.write(pipe, bytes(1 << 20), 1 << 20)

    def wait_with_other_mask():
        signal.pthread_sigmask(signal.SIG_SETMASK, [signal.SIGUSR1])
        libc.epoll_pwait(epoll.fileno(), ctypes.create_string_buffer(12), 1, -1, bytes(128))
        results["epoll_pwait"] = ctypes.get_errno(), signal.pthread_sigmask(signal.SIG_BLOCK, [])

    threads = [threading.Thread(target=target, daemon=True) for target in (write_too_much, wait_with_other_mask)]
    for thread in threads:
        thread.start()
    for _ in range(2):
        time.sleep(0.2)
        yield
    equal(results, {})
    for thread in threads:
        while thread.is_alive():  # on a busy machine, the first signal may come before the call
            with contextlib.suppress(ProcessLookupError):
                signal.pthread_kill(thread.ident, signal.SIGUSR1)
            thread.join(0.1)
    equal(results, {"write": 65536, "epoll_pwait": (errno.EINTR, {signal.SIGUSR1})})


def open_all(*folders):
    """Opens all that it can under some folders, and reads a little of each file."""
    fds = []
    for folder in folders:
        for parent, _, names in os.walk(folder):
            for path in [parent] + [f"{parent}/{name}" for name in names if not parent.endswith("/fd")]:
                with contextlib.suppress(OSError):
                    fds.append(os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY))
                    os.read(fds[-1], 1)
    return fds


def use_all(fds):
    for fd in fds:
        for call in os.fstat, os.listdir, lambda fd: os.read(fd, 100), lambda fd: os.pread(fd, 100, 0):
            with contextlib.suppress(OSError):
                call(fd)


def story_special_files():
    """Every file of /proc, /sys and /dev is open, in the first namespaces and in new ones, and some are of a process that has ended."""
    fds = open_all("/proc", "/sys", "/dev")
    enter_user_namespace()
    enter_network_namespace()
    child = subprocess.Popen("exec unshare --net --ipc --uts --mount sh -c 'echo; exec sleep 1000'", shell=True, stdout=subprocess.PIPE)
    child.stdout.readline()
    fds += open_all(f"/proc/{child.pid}")
    yield
    use_all(fds)
    child.kill()
    child.wait()
    yield
    use_all(fds)
    for fd in fds:
        os.close(fd)
    yield


def story_many_mappings():
    """One file is mapped 60,000 times. A save whose work grew with the square of that would outlast the test."""
    fd = os.open(sys.executable, os.O_RDONLY)
    libc.mmap.restype = ctypes.c_void_p
    addresses = [libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, 0) for _ in range(60_000)]
    yield
    equal({ctypes.string_at(address, 4) for address in addresses[::1000]}, {b"\x7fELF"})


class Handler(http.server.BaseHTTPRequestHandler):
    story = None

    def do_POST(self):
        try:
            Handler.story = Handler.story or globals()["story_" + self.path[1:]]()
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
