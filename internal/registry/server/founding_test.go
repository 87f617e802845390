package server

import (
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// listenElsewhere makes a member listen for the others at an address that they do not know, until its own is passed on to that.
func (p *process) listenElsewhere() (passedOn net.Listener) {
	host, _, _ := net.SplitHostPort(p.cfg.Listen)
	free := must(net.Listen("tcp", host+":0"))
	to := free.Addr().String()
	passedOn = must(net.Listen("tcp", p.cfg.Peers[p.cfg.Name]))
	p.t.Cleanup(func() { passedOn.Close() })
	free.Close()
	p.cfg.PeerListen = to
	go func() {
		for {
			in, err := passedOn.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", to)
			if err != nil {
				in.Close()
				continue
			}
			pass := func(to, from net.Conn) {
				_, _ = io.Copy(to, from)
				to.Close()
			}
			go pass(in, out)
			go pass(out, in)
		}
	}()
	return passedOn
}

// lead has the other members hand the leadership to p.
func (p *process) lead(members []*process) {
	id := p.id()
	eventually(p.t, p.cfg.Name+" leads", func() bool {
		for _, other := range members {
			conn := must(grpc.NewClient(other.cfg.Listen, grpc.WithTransportCredentials(credentials.NewTLS(keys.TLS())), grpc.WithNoProxy()))
			_, _ = pb.NewMaintenanceClient(conn).MoveLeader(p.t.Context(), &pb.MoveLeaderRequest{TargetID: id}) // Only the leader agrees.
			conn.Close()
		}
		return p.status().GetLeader() == id
	})
}

// The leader's machine freezes, and is given up. Another takes its address, and the members are emptied. Then it thaws.
func TestALeaderFromBeforeTheMembersWereEmptiedIsNotHeard(t *testing.T) {
	members, r := three(t)
	old := members[1]
	old.kill()
	address := old.listenElsewhere()
	old.start()
	for range 3 { // Its term is to be later than the next founding's.
		members[0].lead(members)
		old.lead(members)
	}
	keepWriting(t, r, "before-", time.Second)
	r.Close()
	old.freeze()
	address.Close()

	replacement := &process{t: t, cfg: old.cfg}
	replacement.cfg.Dir = filepath.Join(t.TempDir(), "replacement")
	replacement.cfg.PeerListen = ""
	host, _, _ := net.SplitHostPort(old.cfg.Listen)
	replacement.cfg.Listen = host + ":0"
	others := []*process{members[0], members[2]}
	for _, p := range others {
		p.kill()
		p.wipe()
	}
	replacement.start()
	t.Cleanup(replacement.kill)
	for _, p := range others {
		p.start()
	}
	for _, p := range others {
		p.id()
	}
	r = dial(t, others[0].cfg.Listen)
	publish(t, r)

	old.thaw()
	mustGoOnServing(t, r)
	mustNotRejoin(t, replacement)
	for _, p := range append(others, replacement) {
		if p.log.has(errors.New("panic:")) {
			t.Errorf("%s has a sound disk, and its process has ended with a panic", p.cfg.Name)
		}
	}
}
