package nodelog_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/nodelogtest"
)

// strike writes an entry to all seven copies, and then strikes each as its letter says.
// The keepers come first, and then the anchors: . is sound, R restarted, D down, E empty, and O older than the entry.
func strike(t *testing.T, faults string) (*nodelogtest.Set, *nodelog.Writer) {
	set := nodelogtest.Start(t, 4, 3)
	w := openOnAll(t, set)
	var strikes []func()
	for i, fault := range strings.ReplaceAll(faults, " ", "") {
		switch k := set.All()[i]; fault {
		case 'R':
			strikes = append(strikes, k.Restart)
		case 'D':
			strikes = append(strikes, k.Kill)
		case 'E':
			strikes = append(strikes, k.Wipe)
		case 'O':
			strikes = append(strikes, k.Snapshot())
		}
	}
	writeToAll(t, w, "entry")
	for _, strike := range strikes {
		strike()
	}
	return set, w
}

func TestASealHasTheWholeLogOrWaits(t *testing.T) {
	t.Parallel()
	rebuild := nodelog.Proof{Rebuild: true}
	for _, c := range []struct {
		why, faults string
		proof       nodelog.Proof
		heartbeat   bool
		proven      bool
	}{
		{why: "a power cut, and one machine stays down", faults: "RRRD RRD", proven: true},
		{why: "all store disks are old", faults: "OOOD ..D", proven: true},
		{why: "all anchors and one keeper are old", faults: "O..D OOO", proven: true},
		{why: "all store disks are empty", faults: "EEEE ...", proven: true},
		{why: "the heartbeat shows old disks, and all answer", faults: "OO.. ...", heartbeat: true, proven: true},
		{why: "two keepers are retired", faults: "DD.. RRR", proof: nodelog.Proof{Without: []string{"store-0", "store-1"}}, proven: true},
		{why: "a rebuild hears every keeper", faults: "EORR DDD", proof: rebuild, proven: true},
		{why: "two keepers are down, and the anchors have lasted", faults: "DDOO ..D", proven: true},
		{why: "two keepers are down, and the anchors may be old", faults: "DDOO OO."},
		{why: "three keepers are down", faults: "DDD. ..."},
		{why: "two anchors are down", faults: ".... DD."},
		{why: "empty keepers are no witnesses", faults: "EEOD OOO"},
		{why: "empty anchors are no witnesses", faults: "OOOO EOD"},
		{why: "all answer, and too few know the log", faults: "EEEO EEO"},
		{why: "the heartbeat shows old disks of both kinds", faults: "OOOD OOD", heartbeat: true},
		{why: "a rebuild misses a keeper", faults: "OOOD OOO", proof: rebuild},
		{why: "a rebuild trusts no anchor", faults: "EEEE OOO", proof: rebuild},
	} {
		t.Run(c.why, func(t *testing.T) {
			t.Parallel()
			set, w := strike(t, c.faults)
			if c.heartbeat {
				c.proof.Acknowledged = w.Acknowledged()
			}
			entries, err := seal(t, set, w.Log(), c.proof)
			if c.proven && !slices.Equal(entries, []string{"entry"}) || !c.proven && !errors.Is(err, nodelog.ErrUnproven) {
				t.Errorf("the seal found %q: %v", entries, err)
			}
		})
	}
}

func TestAFenceNeedsAQuorumAndEndsChecks(t *testing.T) {
	t.Parallel()
	set, w := strike(t, "D... D..")
	must(t, nodelog.Wait(t.Context(), w.Check()))
	must(t, set.Client("other").Fence(t.Context(), w.Log()))
	if err := nodelog.Wait(t.Context(), w.Check()); !errors.Is(err, nodelog.ErrSealed) {
		t.Errorf("a check after the fence: %v", err)
	}
	set, w = strike(t, ".... DD.")
	if err := set.Client("other").Fence(t.Context(), w.Log()); !errors.Is(err, nodelog.ErrUnproven) {
		t.Errorf("a fence with one anchor: %v", err)
	}
}

func TestAKeeperDoesNotAnswerForAnotherWhoseAddressItHas(t *testing.T) {
	t.Parallel()
	set, w := strike(t, ".... ...")
	cfg := set.Config("other")
	cfg.Cluster = func() nodelog.Cluster {
		cluster := set.Cluster()
		for i := range cluster.Keepers {
			cluster.Keepers[i].Addr = cluster.Keepers[0].Addr
		}
		return cluster
	}
	if err := nodelog.NewClient(cfg).Fence(t.Context(), w.Log()); !errors.Is(err, nodelog.ErrUnproven) {
		t.Errorf("a fence that heard one keeper four times: %v", err)
	}
}

// Two anchors are needed. One is frozen, and another drops its first call, as it would if its link had just come back.
func TestASealHearsACopyThatIsBackWhileAnotherHangs(t *testing.T) {
	t.Parallel()
	set, w := strike(t, ".... ...")
	cluster := set.Cluster()
	relay := func(anchor int, serve func(call int, conn net.Conn, addr string)) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { l.Close() })
		addr := cluster.Anchors[anchor].Addr
		cluster.Anchors[anchor].Addr = l.Addr().String()
		go func() {
			for call := 0; ; call++ {
				conn, err := l.Accept()
				if err != nil {
					return
				}
				serve(call, conn, addr)
				conn.Close()
			}
		}()
	}
	relay(0, func(_ int, conn net.Conn, _ string) { io.Copy(io.Discard, tls.Server(conn, set.Keys.TLS())) })
	relay(1, func(call int, conn net.Conn, addr string) {
		if call == 0 {
			return
		}
		if anchor, err := net.Dial("tcp", addr); err == nil {
			defer anchor.Close()
			go io.Copy(conn, anchor)
			io.Copy(anchor, conn)
		}
	})
	cfg := set.Config("reaper")
	cfg.Cluster = func() nodelog.Cluster { return cluster }
	if entries, err := nodelog.NewClient(cfg).Seal(t.Context(), w.Log(), nodelog.Proof{}); len(entries) != 1 {
		t.Errorf("the seal found %q: %v", entries, err)
	}
}
