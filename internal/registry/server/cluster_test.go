package server

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

const configVar = "TORPOR_TEST_MEMBER"

var keys = must(trust.New("a secret for tests only"))

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func first[T, U any](v T, _ U, err error) T { return must(v, err) }

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// TestMain lets the test binary be a member, so that tests can stop and kill real processes.
func TestMain(m *testing.M) {
	if os.Getenv(configVar) == "" {
		os.Exit(m.Run())
	}
	var cfg Config
	check(json.Unmarshal([]byte(os.Getenv(configVar)), &cfg))
	cfg.Keys, cfg.Log = keys, slog.With("member", cfg.Name)
	cfg.ReadStore = storeIn(cfg.Dir + ".store")
	cfg.ReportLost = func(ctx context.Context, addr string, lost [][]byte) error {
		r, err := registry.Connect(ctx, []string{addr}, keys, "", nil)
		if err != nil {
			return err
		}
		defer r.Close()
		_, err = r.ReportLost(ctx, lost)
		return err
	}
	started := make(chan *Member, 1)
	go func() {
		member := must(Start(context.Background(), cfg))
		started <- member
		<-member.Done()
		panic(member.Close())
	}()
	// Each line cuts its raft traffic off, or lets it through again. It ends with the test.
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		member := <-started
		started <- member
		s := member.group.etcd.Load()
		for _, peer := range s.Cluster().Members() {
			if in.Text() == "cut" {
				s.CutPeer(peer.ID)
			} else {
				s.MendPeer(peer.ID)
			}
		}
	}
}

// storeIn reads a file that stands in for the store, so that a test decides how far the catalog has come, and who can read it.
func storeIn(path string) kv.StoreReader {
	return func(context.Context) (logmark.Point, error) {
		text, err := os.ReadFile(path)
		return logmark.Parse(string(text)), err
	}
}

// store returns the path of the file that a member takes for the store.
func (p *process) store() string { return p.cfg.Dir + ".store" }

// saveCatalog puts the leader's place in the log in each member's store, as a segment of the catalog would.
func saveCatalog(leader *process, members []*process) {
	status := leader.status()
	p := logmark.Point{Registry: 1, Term: status.GetRaftTerm(), Index: status.GetRaftAppliedIndex()}
	for _, member := range members {
		check(os.WriteFile(member.store(), []byte(p.String()), 0o600))
	}
}

type process struct {
	t     *testing.T
	cfg   Config
	cmd   *exec.Cmd
	stdin io.Writer
	log   transcript
}

// transcript is what a member has logged.
type transcript struct {
	mu   sync.Mutex
	text []byte
}

func (l *transcript) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, p...)
	return len(p), nil
}

func (l *transcript) has(err error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Contains(string(l.text), err.Error())
}

func (p *process) start() {
	p.cmd = exec.Command(must(os.Executable()))
	p.cmd.Env = append(os.Environ(), configVar+"="+string(must(json.Marshal(p.cfg))))
	p.cmd.Stderr, p.stdin = io.MultiWriter(p.t.Output(), &p.log), must(p.cmd.StdinPipe())
	check(p.cmd.Start())
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // it may be dead already
	_ = p.cmd.Wait()
}

func (p *process) freeze() { check(p.cmd.Process.Signal(syscall.SIGSTOP)) }
func (p *process) thaw()   { check(p.cmd.Process.Signal(syscall.SIGCONT)) }
func (p *process) cut()    { must(fmt.Fprintln(p.stdin, "cut")) }
func (p *process) mend()   { must(fmt.Fprintln(p.stdin, "mend")) }

// copyDisk returns a function that puts the disk back as it is now.
func (p *process) copyDisk() (putBack func()) {
	saved := filepath.Join(p.t.TempDir(), "disk")
	check(exec.Command("cp", "-a", "--sparse=always", p.cfg.Dir, saved).Run())
	return func() {
		p.wipe()
		check(os.Rename(saved, p.cfg.Dir))
	}
}

func (p *process) wipe() { check(os.RemoveAll(p.cfg.Dir)) }

// status returns nil if the member does not serve.
func (p *process) status() *pb.StatusResponse {
	conn := must(grpc.NewClient(p.cfg.Listen, grpc.WithTransportCredentials(credentials.NewTLS(keys.TLS())), grpc.WithNoProxy()))
	defer conn.Close()
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Second)
	defer cancel()
	status, _ := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	return status
}

// contents returns all the keys and values of the member's own database, or "" if it does not serve.
func (p *process) contents() string {
	conn := must(grpc.NewClient(p.cfg.Listen, grpc.WithTransportCredentials(credentials.NewTLS(keys.TLS())), grpc.WithNoProxy()))
	defer conn.Close()
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Second)
	defer cancel()
	resp, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Serializable: true})
	if err != nil {
		return ""
	}
	for _, kv := range resp.Kvs {
		kv.ProtoReflect().SetUnknown(nil) // A test's etcd lacks our patches, and so shows the checksum that a restart has added to a row.
	}
	return fmt.Sprint(resp.Kvs)
}

// id waits until the member serves.
func (p *process) id() (id uint64) {
	p.t.Helper()
	eventually(p.t, p.cfg.Name+" serves", func() bool {
		id = p.status().GetHeader().GetMemberId()
		return id != 0
	})
	return id
}

// three starts a registry with the template "box", and returns its members, the leader first.
func three(t *testing.T) ([]*process, *registry.Registry) {
	t.Parallel()
	// Nobody else binds this address, so a port stays free while its member is down.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(256), 1+rand.N(250))
	var held []net.Listener
	addr := func() string {
		held = append(held, must(net.Listen("tcp", host+":0")))
		return held[len(held)-1].Addr().String()
	}
	var members []*process
	peers := map[string]string{}
	for _, name := range []string{"r1", "r2", "r3"} {
		peers[name] = addr()
		members = append(members, &process{t: t, cfg: Config{Name: name, Dir: filepath.Join(t.TempDir(), name), Listen: addr(), Peers: peers}})
	}
	for _, l := range held {
		l.Close()
	}
	for _, p := range members {
		p.start()
		t.Cleanup(p.kill)
	}
	eventually(t, "there is a leader", func() bool {
		members = append(members[1:], members[0])
		return members[0].id() == members[0].status().GetLeader()
	})
	members[1].id()
	members[2].id()
	r := dial(t, members[0].cfg.Listen)
	publish(t, r)
	saveCatalog(members[0], members)
	return members, r
}

func dial(t *testing.T, addr string) *registry.Registry {
	r := must(registry.Connect(t.Context(), []string{addr}, keys, "", nil))
	t.Cleanup(func() { r.Close() })
	return r
}

func publish(t *testing.T, r *registry.Registry) {
	uid := must(r.Templates().Begin(t.Context(), "box", actor.Holder{}))
	check(r.Templates().Commit(t.Context(), actor.Template{Name: "box", UID: uid}, nil))
}
