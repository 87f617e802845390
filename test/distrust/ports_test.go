package distrust

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/test/rig"
)

// A socket is one that anybody could send to. Its address is good in the network namespace of pid.
type socket struct {
	network, address string
	pid              int
}

// listeners asks the kernel, so that a port which we do not know of is found too.
func listeners(pids []int) []socket {
	found := map[string]socket{}
	tables := map[string]map[string]socket{}
	for _, pid := range pids {
		netns, err := os.Readlink(proc(pid, "ns/net"))
		if err != nil {
			continue // The process has ended.
		}
		if len(tables[netns]) == 0 {
			tables[netns] = listenersOfNetwork(pid)
		}
		for _, target := range descriptors(pid) {
			// The first is the owner, and not a child that is about to exec.
			if s, ok := tables[netns][target]; ok && found[target].pid == 0 {
				s.pid = pid
				found[target] = s
			}
		}
	}
	return slices.Collect(maps.Values(found))
}

func listenersOfNetwork(pid int) map[string]socket {
	all := map[string]socket{}
	for _, table := range []string{"tcp", "tcp6", "udp", "udp6", "raw", "raw6", "unix"} {
		text, _ := os.ReadFile(proc(pid, "net", table))
		for _, line := range strings.Split(string(text), "\n")[1:] {
			const accepting, datagram, listen, unconnected = "00010000", "0002", "0A", "07"
			switch f := strings.Fields(line); {
			case table == "unix" && len(f) > 7 && f[3] == accepting:
				all["socket:["+f[6]+"]"] = socket{network: "unix", address: f[7]}
			case table == "unix" && len(f) > 7 && f[4] == datagram:
				all["socket:["+f[6]+"]"] = socket{network: "unixgram", address: f[7]}
			case table != "unix" && len(f) > 9 && (f[3] == listen || f[3] == unconnected && table[:3] != "tcp"):
				all["socket:["+f[9]+"]"] = socket{network: table[:3], address: parseAddress(f[1])}
			}
		}
	}
	return all
}

func parseAddress(text string) string {
	host, portText, _ := strings.Cut(text, ":")
	words, _ := hex.DecodeString(host)
	for word := range slices.Chunk(words, 4) {
		slices.Reverse(word)
	}
	ip, _ := netip.AddrFromSlice(words)
	port, _ := strconv.ParseUint(portText, 16, 16)
	return netip.AddrPortFrom(ip.Unmap(), uint16(port)).String()
}

func (s socket) dial() (conn net.Conn, err error) {
	netns, err := os.Open(proc(s.pid, "ns/net"))
	if err != nil {
		return nil, err
	}
	defer netns.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	defer home.Close()
	if err := unix.Setns(int(netns.Fd()), unix.CLONE_NEWNET); err != nil {
		return nil, err
	}
	defer unix.Setns(int(home.Fd()), unix.CLONE_NEWNET)
	if conn, err = net.DialTimeout(s.network, s.address, patience); err == nil {
		conn.SetDeadline(time.Now().Add(patience))
	}
	return conn, err
}

// greetings are how a client begins, by protocol. Any server of that protocol answers something.
var greetings = map[string]string{
	"http/1.1": "GET /status HTTP/1.1\r\nHost: torpor\r\nConnection: close\r\n\r\n",
	"h2":       "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00",
}

// ask returns the start of the answer, which is empty if the server hangs up. With no config, it uses no TLS.
func (s socket) ask(t *testing.T, protocol string, config *tls.Config) []byte {
	conn, err := s.dial()
	rig.Check(t, err)
	defer conn.Close()
	if config != nil {
		config.NextProtos = []string{protocol}
		conn = tls.Client(conn, config)
	}
	io.WriteString(conn, greetings[protocol])
	answer := make([]byte, 200)
	n, err := conn.Read(answer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%v neither answers nor hangs up", s)
	}
	return answer[:n]
}

// showing is a client that trusts any server, and shows its certificate whether or not the server knows the issuer.
func showing(certificate tls.Certificate, version uint16) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, MaxVersion: version,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }}
}

func TestEverySocketNeedsTheClustersCredentials(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		r.newActor(t, newWord(), "guest").call("/self/") // This puts a sandbox and a volume in the list.
		_, ours := r.secret(t)
		theirs, err := trust.New(trust.NewSecret())
		rig.Check(t, err)
		member, foreign := ours.TLS().Certificates[0], theirs.TLS().Certificates[0]
		attackers := map[string]tls.Certificate{
			"no certificate":              {},
			"another cluster's":           foreign,
			"a member's, without its key": {Certificate: member.Certificate, PrivateKey: foreign.PrivateKey},
			"another's, with a member's behind it": {
				Certificate: slices.Concat(foreign.Certificate, member.Certificate),
				PrivateKey:  foreign.PrivateKey,
			},
		}

		var sockets []socket
		poll.Eventually(t, func() error { // The kernel's list can skip a line while others open and close theirs.
			sockets = listeners(r.processes())
			for _, p := range r.Info().Processes {
				if !slices.ContainsFunc(sockets, func(s socket) bool { return s.address == p.Addr }) {
					return fmt.Errorf("the list of sockets lacks %s's", p.Name)
				}
			}
			return nil
		})
		for _, s := range sockets {
			if router := "http://" + s.address; slices.Contains(r.Info().Routers, router) {
				attackRouter(t, router, theirs.Token())
				continue
			}
			if s.network != "tcp" && s.network != "unix" {
				t.Errorf("%v takes datagrams from anyone", s)
				continue
			}
			poll.Eventually(t, func() error {
				if len(s.ask(t, "h2", ours.TLS())) == 0 && len(s.ask(t, "http/1.1", ours.TLS())) == 0 {
					return fmt.Errorf("%v does not answer a member over TLS, so these attacks would show nothing", s)
				}
				return nil
			})
			for protocol := range greetings {
				const alert = 21
				if got := s.ask(t, protocol, nil); len(got) > 0 && got[0] != alert && !bytes.Contains(got, []byte("HTTP request to an HTTPS server")) {
					t.Errorf("%v answers %s in the clear: %q", s, protocol, got)
				}
				for who, certificate := range attackers {
					for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
						if got := s.ask(t, protocol, showing(certificate, version)); len(got) > 0 {
							t.Errorf("%v answers %s to a client with %s: %q", s, protocol, who, got)
						}
					}
				}
			}
		}
		t.Logf("attacked %d sockets", len(sockets))
	})
}

func attackRouter(t *testing.T, url, foreignToken string) {
	for _, token := range []string{"", foreignToken} {
		calls := []string{
			"GET /v1/actors",
			"GET /v1/nodes",
			"PUT /v1/actors/a",
			"DELETE /v1/templates/guest",
			"GET /v1/actors/a/http/",
			"GET /debug/pprof/",
		}
		for _, call := range calls {
			method, path, _ := strings.Cut(call, " ")
			resp, err := client.New(url, token).Do(t.Context(), method, path, nil, nil)
			rig.Check(t, err)
			if resp.Status != 401 && (resp.Status != 404 || strings.HasPrefix(path, "/v1/")) {
				t.Errorf("%s at %s, with the token %q: %d %s", call, url, token, resp.Status, resp.Body)
			}
		}
	}
}
