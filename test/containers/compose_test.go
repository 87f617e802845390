package containers

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// shop is an actor of examples/compose, and the rows that it must have.
type shop struct {
	*client.Client
	id   string
	rows []string
}

// newShop makes the actor "shop" by the commands in the example's README.
func newShop(t *testing.T, o localcluster.Options) (*rig.Cluster, *shop) {
	cluster := rig.Start(t, o)
	cmd := exec.CommandContext(rig.Context(t, 3*rig.Patience), "sh", "-ec",
		`eval "$(grep -E '^    bin/torpor (template create|actor create|actor exec)' examples/compose/README.md)"`)
	cmd.Dir = rig.Root
	cmd.Env = append(os.Environ(), rig.ClientEnv(cluster.Info())...)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("the example did not start: %v\n%s", err, out)
	}
	return cluster, &shop{Client: cluster.Client(0), id: "shop"}
}

// add adds a note, and checks every row in the answer.
func (s *shop) add(t *testing.T, note string) {
	t.Helper()
	s.rows = append(s.rows, fmt.Sprintf("%d %s\n", len(s.rows)+1, note))
	rig.Equal(t, "the rows of "+s.id, call(t, s.Client, s.id, http.MethodPost, note, "Torpor-Port: 8080"), strings.Join(s.rows, ""))
}

// sh runs a script in the actor, as root, and returns its output.
func (s *shop) sh(t *testing.T, script string) string {
	t.Helper()
	var stdout, stderr strings.Builder
	c := agent.New(s.Client, s.id)
	c.User = "root"
	end, err := c.Run(rig.Context(t, 2*rig.Patience), agent.Config{Cmd: "sh", Args: []string{"-ec", script}}, nil, &stdout, &stderr)
	if err != nil || end.ExitCode != 0 {
		t.Fatalf("%s: %+v, %v\n%s%s", script, end, err, &stdout, &stderr)
	}
	return strings.TrimSpace(stdout.String())
}

func (s *shop) status(t *testing.T) client.Actor {
	a, err := s.Actor(t.Context(), s.id)
	rig.Check(t, err)
	return a
}

func TestComposeKeepsEveryRowThroughSleepsAMoveAForkAndACrash(t *testing.T) {
	t.Parallel()
	cluster, s := newShop(t, localcluster.Options{Nodes: 3, Workers: 2, Args: []string{"--lease", "1m"}})
	nodes := cluster.Info().Role(localcluster.RoleNode)
	move := func(node string) {
		sleep(t, s.Client, s.id, client.DropAll)
		rig.Check(t, s.Resume(rig.Context(t, rig.Patience), s.id, node))
		rig.Equal(t, "its node", s.status(t).Node, node)
	}
	// The app holds one connection to the database, so each row also shows that this has lasted.
	const processes = "docker inspect --format '{{.State.Pid}} {{.State.StartedAt}}' app_db_1 app_app_1"
	before := s.sh(t, processes)
	s.add(t, "first")
	for _, drop := range []client.Drop{client.DropNothing, client.DropMemory, client.DropAll} {
		sleep(t, s.Client, s.id, drop)
		s.add(t, "after a pause with drop="+string(drop))
	}
	move(nodes[1].Name)
	s.add(t, "after a move")
	move(nodes[2].Name)
	s.add(t, "after another")

	_, err := s.Fork(rig.Context(t, rig.Patience), s.id, "trial")
	rig.Check(t, err)
	fork := &shop{s.Client, "trial", append([]string{}, s.rows...)}
	fork.add(t, "only in the fork")
	s.add(t, "only in the source")
	fork.sh(t, "cd /app; docker-compose down --timeout 60; ./up.sh")
	rig.Equal(t, "the fork's rows in new containers", fork.sh(t, "curl -s localhost:8080")+"\n", strings.Join(fork.rows, ""))
	rig.Check(t, s.DeleteActor(t.Context(), fork.id))

	move(nodes[2].Name)
	s.add(t, "just before a crash")
	rig.Check(t, cluster.Restart(nodes[2].Name)) // That begins with SIGKILL.
	s.add(t, "after the crash")
	rig.Equal(t, "the containers' processes", s.sh(t, processes), before)

	_, err = s.Reboot(rig.Context(t, rig.Patience), s.id)
	rig.Check(t, err)
	rig.Equal(t, "the rows after a reboot", s.sh(t, "/app/up.sh >&2; curl -s localhost:8080")+"\n", strings.Join(s.rows, ""))
}

// echo serves on this machine's loopback, and returns its port.
func echo(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Check(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				_, _ = io.Copy(c, c)
			}()
		}
	}()
	return fmt.Sprint(l.Addr().(*net.TCPAddr).Port)
}

// caller is a program for a container. It calls a port of the node's, and says what came of that. With a second argument, it then waits.
const caller = `import socket, sys
try:
    c = socket.create_connection(("169.254.7.1", int(sys.argv[1])))
    c.send(b"hello")
    print(c.recv(5).decode(), flush=True)
    sys.argv[2:] and c.recv(1)
except OSError as e:
    print(type(e).__name__)`

func TestWhatAPrivilegedGuestCanDo(t *testing.T) {
	t.Parallel()
	_, s := newShop(t, localcluster.Options{Nodes: 1, Workers: 2, Args: []string{"--lease", "1m"}})
	allowed, forbidden := echo(t), echo(t)
	bucket, err := url.Parse(storetest.NewRealBucket(t).URL)
	rig.Check(t, err)
	endpoint, err := url.Parse(bucket.Query().Get("endpoint"))
	rig.Check(t, err)
	hosts := []string{"localhost:" + allowed, "localhost:" + endpoint.Port(), "listed.example:443"}
	_, err = s.SetLimits(t.Context(), s.id, client.Limits{AllowEgress: hosts})
	rig.Check(t, err)

	t.Run("run containers as tests do", func(t *testing.T) {
		rig.Equal(t, "with options", s.sh(t, "docker run --rm --privileged --init --memory 64m parts echo hello"), "hello")
		rig.Equal(t, "with a bind mount", s.sh(t, "docker run --rm -v /tmp:/out parts sh -c 'echo made >/out/f'; cat /tmp/f"), "made")
		rig.Equal(t, "an image whose layers delete files", s.sh(t, `mkdir /tmp/image; cd /tmp/image
			printf 'FROM parts\nRUN mkdir /d && touch /d/old /gone\nRUN rm -r /d /gone && mkdir /d && touch /d/new\n' >Dockerfile
			docker build --quiet --tag layers . >&2; docker run --rm layers sh -c 'test ! -e /gone && ls /d'`), "new")
		port := s.sh(t, `docker run -d --name web -p 80 parts sh -c 'echo served >/tmp/index.html; httpd -f -h /tmp' >&2
			docker port web 80 | sed -n '1s/.*://p'`)
		s.sh(t, "until curl -s localhost:"+port+"; do sleep 0.1; done")
		sleep(t, s.Client, s.id, client.DropAll)
		rig.Equal(t, "a port that Docker chose, after a sleep", call(t, s.Client, s.id, http.MethodGet, "", "Torpor-Port: "+port), "served\n")
	})

	t.Run("reach only what is allowed", func(t *testing.T) {
		run := "parts python3 -c '" + caller + "' "
		s.sh(t, "docker run -d --name waits "+run+allowed+" wait; until docker logs waits | grep hello; do sleep 0.1; done")
		for range 2 {
			rig.Equal(t, "an allowed port", s.sh(t, "docker run --rm "+run+allowed), "hello")
			rig.Equal(t, "another", s.sh(t, "docker run --rm "+run+forbidden), "ConnectionRefusedError")
			sleep(t, s.Client, s.id, client.DropAll)
		}
		for _, network := range []string{"bridge", "app_default"} {
			lookUp := "docker run --rm --network " + network +
				" parts python3 -c 'import socket, sys; print(socket.gethostbyname(sys.argv[1])[:5])' "
			rig.Equal(t, "a listed name on "+network, s.sh(t, lookUp+"listed.example"), "198.1")
			rig.Equal(t, "another name on "+network, s.sh(t, lookUp+"other.example || echo unknown"), "unknown")
		}
		rig.Equal(t, "a call that a sleep has cut", s.sh(t, "docker wait waits >&2; docker logs waits"), "hello\nConnectionResetError")
	})

	t.Run("mount a bucket", func(t *testing.T) {
		mount := fmt.Sprintf("%s s3fs %s /mnt -o use_path_request_style,url=http://169.254.7.1:%s",
			"AWSACCESSKEYID=torpor AWSSECRETACCESSKEY=not-a-secret", bucket.Host, endpoint.Port())
		s.sh(t, mount+"; echo one >/mnt/one")
		sleep(t, s.Client, s.id, client.DropAll)
		// This one is closed only by an exit.
		s.sh(t, "sh -c 'exec >/mnt/two; echo two'; umount /mnt; test ! -e /mnt/one")
		began := time.Now()
		rig.Equal(t, "the files on a new mount", s.sh(t, mount+"; cat /mnt/one /mnt/two"), "one\ntwo")
		var slow error
		if took := time.Since(began); took > 9*time.Second {
			slow = fmt.Errorf("a mount and two small reads took %v", took)
		}
		knownbug.Expect(t, "PRV-3", slow)
	})

	t.Run("not cut itself off", func(t *testing.T) {
		for _, change := range []string{
			"link set eth0 down", "link set lo down", "link del eth0", "link set eth0 name other", "link set eth0 mtu 68",
			"link set eth0 master docker0", "link set eth0 address 02:00:00:00:00:09", "address del 169.254.7.2/30 dev eth0",
			"address add 169.254.7.1/32 dev docker0", "route del default", "route del 169.254.7.0/30",
			"route add 169.254.7.1/32 dev docker0", "route replace default dev docker0",
		} {
			rig.Equal(t, "ip "+change, s.sh(t, "ip "+change+" || echo refused"), "refused")
		}
		const network = "ip -4 address; ip route; iptables-save | grep '^-' | sort"
		before := s.sh(t, `ip link set lo up; ip address add 169.254.0.9/16 dev docker0
			iptables -I INPUT -i eth0 -j DROP; iptables -I OUTPUT -o eth0 -j DROP
			iptables -t nat -I PREROUTING -i eth0 -p tcp -j REDIRECT --to-ports 1; `+network)
		s.add(t, "behind a firewall")
		sleep(t, s.Client, s.id, client.DropAll)
		s.add(t, "and after a sleep")
		rig.Equal(t, "its network", s.sh(t, network), before)
	})
	rig.Equal(t, "its rollbacks", s.status(t).Rollbacks, 0)
}
