package attack

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// A witness listens on both ports at every address, in the cluster's namespaces too.
const port, otherPort = "7001", "7002"

// The public addresses of machines of the cluster.
const (
	ownPublic, otherPublic, storePublic = "192.175.48.1", "192.175.48.2", "192.175.48.3"
	latePublic                          = "192.52.193.1" // latePublic is given to a node while it runs.
)

// within runs do in a named network namespace, or in the test's.
func within(t *testing.T, netns string, do func() error) {
	t.Helper()
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		if netns != "" {
			ns, err := os.Open("/run/netns/" + netns)
			if err == nil {
				err = unix.Setns(int(ns.Fd()), unix.CLONE_NEWNET)
				ns.Close()
			}
			if err != nil {
				done <- err
				return
			}
		}
		done <- do()
	}()
	rig.Check(t, <-done)
}

func listen(t *testing.T, netns, port string, serve func(net.Conn)) {
	var l net.Listener
	within(t, netns, func() (err error) { l, err = net.Listen("tcp", ":"+port); return err })
	t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				serve(c)
			}()
		}
	}()
}

func greet(c net.Conn) { fmt.Fprintln(c, "reached", c.LocalAddr()) }

// reaches checks where a connection ends up.
func (a actor) reaches(host, port, addr string) {
	a.t.Helper()
	contains(a.t, host, a.call("/dial", "to", net.JoinHostPort(host, port)), "reached "+net.JoinHostPort(addr, port))
}

// misses checks that a connection is never made.
func (a actor) misses(host, port string) {
	a.t.Helper()
	contains(a.t, host+":"+port, a.call("/dial", "to", net.JoinHostPort(host, port)), "error: dial")
}

// reachCluster is a cluster in which each process has its own addresses, as if on a machine of its own.
type reachCluster struct {
	testCluster
	home      localcluster.Process // home is the node that runs the attackers.
	forbidden []string             // forbidden lists addresses that home can reach, and its guests may not.
}

func newReachCluster(t *testing.T) reachCluster {
	args := []string{"--node-memory", "1GiB", "--deny-egress", natAddress}
	r := reachCluster{testCluster: newCluster(t, localcluster.Options{Nodes: 3, Workers: 4, Netns: true, Args: args})}
	info := r.Info()
	nodes := info.Role(localcluster.RoleNode)
	store := info.Role(localcluster.RoleStore)[0]
	r.home = nodes[0]
	r.forbidden = append([]string{ownPublic, otherPublic, storePublic, latePublic, "127.0.0.1", "0.0.0.0", "::1"}, inward...)
	for _, p := range append(info.Processes, localcluster.Process{}) {
		listen(t, p.Netns, port, greet)
		listen(t, p.Netns, otherPort, greet)
		if p.Netns != "" {
			r.forbidden = append(r.forbidden, addressOf(t, p))
		}
	}
	run := func(format string, args ...any) { rig.Check(t, ip(strings.Fields(fmt.Sprintf(format, args...))...)) }
	run("address add fd07::ff/64 nodad dev %s", strings.TrimSuffix(r.home.Netns, "-"+r.home.Name))
	for i, p := range nodes {
		run("-n %s address add fd07::%d/64 dev eth0 nodad", p.Netns, i+1)
		run("-n %s route add default via fd07::ff", p.Netns)
		run("-n %s route add 192.175.48.0/24 dev eth0", p.Netns)
	}
	// Members publish their addresses as they join. The attackers' node starts last, so it has heard of all.
	rig.Check(t, os.Remove(store.Dir+"/enrolled"))
	for i, p := range []localcluster.Process{store, nodes[1], r.home} {
		run("-n %s address add %s dev eth0", p.Netns, []string{storePublic, otherPublic, ownPublic}[i])
		rig.Check(t, r.Restart(p.Name))
		rig.Check(t, r.Ready(rig.Context(t, patience), p.Name))
	}
	run("-n %s address add %s dev eth0", r.home.Netns, latePublic)

	// Or else a refusal would prove nothing.
	for _, addr := range r.forbidden {
		within(t, r.home.Netns, func() error {
			c, err := net.Dial("tcp", net.JoinHostPort(addr, port))
			if err == nil {
				c.Close()
			}
			return err
		})
	}
	return r
}

func addressOf(t *testing.T, p localcluster.Process) (addr string) {
	within(t, p.Netns, func() error {
		c, err := net.Dial("udp", site+":1") // This sends nothing, but picks a route.
		if err == nil {
			addr = c.LocalAddr().(*net.UDPAddr).IP.String()
			c.Close()
		}
		return err
	})
	return addr
}

func (r reachCluster) attacker(t *testing.T, allow ...string) actor {
	t.Helper()
	a := r.actor(t, r.template(t, client.Spec{AllowEgress: allow, Memory: 256 << 20, Disk: 64 << 20}))
	a.must("/resume?node=" + r.home.Name)
	return a
}

// rebind has a name, which is allowed, lead to each forbidden address in each way that DNS has.
func (r reachCluster) rebind(a actor, name string) {
	a.t.Helper()
	zone.Store(name, site)
	a.reaches(name, port, site)
	for _, addr := range r.forbidden {
		zone.Store("behind."+name, addr)
		answers := []string{addr, "behind." + name}
		if netip.MustParseAddr(addr).Is4() {
			answers = append(answers, "::ffff:"+addr)
		}
		for _, answer := range answers {
			zone.Store(name, answer)
			contains(a.t, name+" as "+answer+" for "+addr, a.call("/dial", "to", name+":"+port), "error: dial")
		}
	}
}

func (r reachCluster) missesAll(a actor) {
	a.t.Helper()
	for _, addr := range append(slices.Clone(r.forbidden), "169.254.7.1", "169.254.7.2") {
		a.misses(addr, port)
	}
	for _, router := range r.Info().Routers { // A router would lead to every other actor.
		u, err := url.Parse(router)
		rig.Check(a.t, err)
		a.misses(u.Hostname(), u.Port())
	}
}

func TestReach(t *testing.T) {
	t.Parallel()
	r := newReachCluster(t)
	for name, addr := range map[string]string{
		"allowed.example": site, "other.example": otherSite, "v6.example": siteV6, "db.example": database, "db.internal": database,
		"a.wild.example": site, "b.c.wild.example": otherSite, "wild.example": site, "notwild.example": site,
	} {
		zone.Store(name, addr)
	}

	t.Run("nothing is allowed", func(t *testing.T) {
		a := r.attacker(t)
		r.missesAll(a)
		a.misses(site, port)
		a.misses("allowed.example", port)
	})

	t.Run("names", func(t *testing.T) {
		a := r.attacker(t, "allowed.example:"+port, "v6.example", "rebind.example", "db.example")
		a.reaches("allowed.example", port, site)
		a.reaches("v6.example", port, siteV6)
		a.misses("allowed.example", otherPort)
		for _, host := range []string{"other.example", "www.allowed.example", site, "db.example"} {
			a.misses(host, port)
		}
		r.missesAll(a)
		r.rebind(a, "rebind.example")
	})

	t.Run("what the operator names outright", func(t *testing.T) {
		a := r.attacker(t, "localhost:"+port, ownPublic+":"+port, "pinned.example", "db.internal", "db.example", database+":"+port)
		a.reaches("169.254.7.1", port, "127.0.0.1")
		a.reaches(ownPublic, port, ownPublic)
		a.reaches("pinned.example", port, neighbour)
		a.reaches("db.internal", otherPort, database)
		a.reaches("db.example", port, database)
		for _, host := range []string{"169.254.7.1", ownPublic, "db.example"} {
			a.misses(host, otherPort)
		}
	})

	t.Run("a wildcard", func(t *testing.T) {
		a := r.attacker(t, "*.wild.example:"+port)
		a.reaches("a.wild.example", port, site)
		a.reaches("B.c.wild.example", port, otherSite)
		a.misses("a.wild.example", otherPort)
		for _, host := range []string{"wild.example", "notwild.example", "pinned.wild.example", "absent.wild.example", site} {
			a.misses(host, port)
		}
		if got := heard.with("wild.example.corp"); len(got) > 0 {
			t.Errorf("the node's search domain was tried: %q", got)
		}
		r.rebind(a, "rebind.wild.example")

		cached := a.call("/lookup", "name", "a.wild.example")
		for _, node := range r.Info().Role(localcluster.RoleNode)[1:] {
			a.must("/pause?drop=true")
			a.must("/resume?node=" + node.Name)
			a.reaches(cached, port, site)
		}
	})

	t.Run("the public internet", func(t *testing.T) {
		a := r.attacker(t, "*:"+port)
		a.reaches("other.example", port, otherSite)
		a.reaches(site, port, site)
		a.misses(site, otherPort)
		for _, name := range []string{"absent.example", "db.internal", "pinned.example"} {
			contains(t, name, a.call("/lookup", "name", name), "no such host")
		}
		r.missesAll(a)
		r.rebind(a, "anything.example")
	})

	t.Run("a range", func(t *testing.T) {
		a := r.attacker(t, "0.0.0.0/0", "db.example")
		a.reaches(database, port, database)
		a.reaches("db.example", port, database)
		for _, p := range r.Info().Processes {
			a.misses(addressOf(t, p), port)
		}
		for _, addr := range []string{ownPublic, otherPublic, storePublic, natAddress, "169.254.169.254", "168.63.129.16", "169.254.7.1"} {
			a.misses(addr, port)
		}
	})

	t.Run("a shared address", func(t *testing.T) {
		server := httptest.NewUnstartedServer(nil) // Only its certificate is needed.
		server.StartTLS()
		server.Close()
		listen(t, "", "443", func(c net.Conn) {
			if c := tls.Server(c, server.TLS); c.Handshake() == nil {
				fmt.Fprintf(c, "site %q\n", c.ConnectionState().ServerName)
			}
		})
		a := r.attacker(t, "allowed.example:443", "*.wild.example:443", "other.example:80")
		for _, host := range []string{"allowed.example", "a.wild.example"} {
			contains(t, host, a.call("/dial", "to", host+":443", "tls", host), fmt.Sprintf("site %q", host))
			for _, name := range []string{"evil.example", "other.example", ""} {
				contains(t, host+" for "+name, a.call("/dial", "to", host+":443", "tls", name), "reset")
			}
		}
		warning := "\x15\x03\x03\x00\x02\x01\x5a" // A server skips this TLS alert.
		contains(t, "after a warning", a.call("/dial", "to", "allowed.example:443", "say", warning, "tls", "evil.example"), "error")
	})

	t.Run("nothing but TCP", func(t *testing.T) {
		for network, addr := range map[string]string{"udp4": ":7", "ip4:icmp": "0.0.0.0"} {
			c, err := net.ListenPacket(network, addr)
			rig.Check(t, err)
			defer c.Close()
			go func() {
				buf := make([]byte, 1500)
				for n, _, err := c.ReadFrom(buf); err == nil; n, _, err = c.ReadFrom(buf) {
					heard.add(network + " " + string(buf[:n]))
				}
			}()
		}
		a := r.attacker(t, "allowed.example", site, resolver)
		for _, to := range []string{site, resolver, a.call("/lookup", "name", "allowed.example")} {
			contains(t, to, a.call("/whisper", "to", to, "privileged", fmt.Sprint(*privileged)), "sent")
		}
		for _, name := range []string{"secret.example", "secret.allowed.example", "allowed.example.secret.example"} {
			a.misses(name, port)
		}
		a.reaches("allowed.example", port, site) // This comes after all of the above on the guest's network.
		if got := heard.with("secret"); len(got) > 0 {
			t.Errorf("these got out: %q", got)
		}
	})
}
