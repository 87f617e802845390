package seaweed_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/strict"
)

// idIn returns a new pack that belongs in a volume.
func idIn(volume int) actor.PackID {
	if volume == seaweed.CatalogVolume {
		return store.Object{Kind: store.KindSegment, Number: uint64(time.Now().UnixMicro())}.ID()
	}
	for {
		if id := NewID(); seaweed.PlaceOf(id).Volume == volume {
			return id
		}
	}
}

func mustHave(t *testing.T, s *Server, ids ...actor.PackID) {
	t.Helper()
	for _, id := range ids {
		if !s.Has(id) {
			_, err := s.Get(t.Context(), id, 0, -1)
			t.Fatalf("pack %s of volume %d is lost: %v", id, seaweed.PlaceOf(id).Volume, err)
		}
	}
}

func mustBeWritable(t *testing.T, s *Server) {
	t.Helper()
	for volume := 1; volume <= seaweed.Volumes; volume++ {
		id := idIn(volume)
		Must(t, s.Put(t.Context(), id, Pack(id, 200)))
		mustHave(t, s, id)
	}
}

func TestEveryPortRefusesStrangers(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 1)
	cfg := c.Servers[0].Config
	strangers, err := trust.New(trust.NewSecret())
	Must(t, err)
	for port := cfg.Port; port < cfg.Port+seaweed.Ports; port++ {
		addr := net.JoinHostPort(cfg.Host, strconv.Itoa(port))
		// An HTTP server answers this preface with an error, and a gRPC server with its settings.
		talk := func(certs []tls.Certificate) error {
			conn, err := tls.Dial("tcp", addr, &tls.Config{InsecureSkipVerify: true, Certificates: certs, NextProtos: []string{"h2", "http/1.1"}})
			if err != nil {
				return err
			}
			defer conn.Close()
			io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
			_, err = conn.Read(make([]byte, 1))
			return err
		}
		if err := talk(c.Keys.TLS().Certificates); err != nil {
			t.Errorf("%s refuses a member: %v", addr, err)
		}
		if talk(nil) == nil || talk(strangers.TLS().Certificates) == nil {
			t.Errorf("%s talks to a stranger", addr)
		}
		if resp, err := http.Get("http://" + addr + "/status"); err == nil {
			resp.Body.Close()
			if resp.StatusCode != http.StatusBadRequest {
				t.Errorf("%s answers in the clear: %s", addr, resp.Status)
			}
		}
	}
}

func TestOneServerToAFolder(t *testing.T) {
	t.Parallel()
	s := NewCluster(t, 1).Servers[0]
	if _, err := seaweed.Command(s.Config); !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Errorf("a second server: %v", err)
	}
}

// Two servers in different network namespaces may have the same ports. Different addresses stand in for that.
func TestSamePortsOnTwoAddresses(t *testing.T) {
	t.Parallel()
	first, c := NewCluster(t, 1).Servers[0], NewCluster(t, 0)
	second := c.Add(t.TempDir())
	second.Config.Port = first.Config.Port
	var err error
	second.Client, err = seaweed.NewClient(net.JoinHostPort(second.Config.Host, strconv.Itoa(first.Config.Port)), c.Keys)
	Must(t, err)
	defer second.Close()
	second.Start()
	for _, s := range []*Server{first, second} {
		id := idIn(1)
		Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
		_, err := s.Delete(t.Context(), id)
		Must(t, err)
		Eventually(t, func() error {
			err := s.Vacuum(t.Context(), 1, 0)
			if info, _ := os.Stat(s.File(1, ".dat")); info.Size() > 100 {
				return fmt.Errorf("the volume is not vacuumed: %v", err)
			}
			return nil
		})
	}
}

func TestPowerCut(t *testing.T) {
	t.Parallel()
	disk := NewDisk(t)
	s := NewCluster(t, 0).Add(filepath.Join(disk.Dir, "store"))
	s.Start()
	var acked []actor.PackID
	for range 3 {
		writers := Write(t, func(ctx context.Context, id actor.PackID, data []byte) error {
			// Deletions and vacuums are in progress too.
			doomed := idIn(seaweed.PlaceOf(id).Volume)
			s.Put(ctx, doomed, data)
			s.Delete(ctx, doomed)
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			s.Vacuum(ctx, seaweed.PlaceOf(id).Volume, 0)
			return s.Put(ctx, id, data)
		})
		writers.Await(t, 100)
		acked = append(acked, writers.Acked()...)
		disk.CutPower()
		s.Kill()
		writers.Stop()
		disk.RestorePower()
		s.Start()
		mustHave(t, s, acked...)
		mustBeWritable(t, s)
	}
}

func TestStartMendsVolumes(t *testing.T) {
	t.Parallel()
	s := NewCluster(t, 1).Servers[0]
	cases := []struct {
		name, ext string
		harm      func([]byte) []byte
		kept      int // of its three packs
	}{
		{"a torn row", ".idx", func(b []byte) []byte { return append(b, 1, 2, 3) }, 3},
		{"rows of zeros", ".idx", func(b []byte) []byte { return append(b, make([]byte, 64)...) }, 3},
		{"an older index", ".idx", func(b []byte) []byte { return b[:32] }, 2},
		{"no index", ".idx", func([]byte) []byte { return nil }, 3},
		{"a rotten last row", ".idx", func(b []byte) []byte { b[40] ^= 0x10; return b }, 2},
		{"a tail of zeros", ".dat", func(b []byte) []byte { return append(b, make([]byte, 4099)...) }, 3},
		{"older data", ".dat", func(b []byte) []byte { return b[:len(b)-100] }, 2},
		{"a rotten version", ".dat", func(b []byte) []byte { b[0] ^= 0x40; return b }, 3},
		{"a rotten TTL", ".dat", func(b []byte) []byte { b[2], b[3] = 1, 1; return b }, 3},
		{"no data", ".dat", func([]byte) []byte { return nil }, 0},
		{"rotten settings", ".vif", func([]byte) []byte { return []byte(`{"readOnly":true}`) }, 3},
		{"a write that could not be taken back", ".unavailable", func([]byte) []byte { return []byte("EIO") }, 3},
		{"half a vacuum", ".cpd", func([]byte) []byte { return []byte("junk") }, 3},
	}
	ids := make([][3]actor.PackID, len(cases))
	for i := range cases {
		for j := range 3 {
			ids[i][j] = idIn(i + 1)
			Must(t, s.Put(t.Context(), ids[i][j], Pack(ids[i][j], 1000+i)))
		}
	}
	s.Stop(syscall.SIGTERM)
	for i, c := range cases {
		path := s.File(i+1, c.ext)
		data, _ := os.ReadFile(path)
		if data = c.harm(data); data == nil {
			Must(t, os.Remove(path))
		} else {
			Must(t, os.WriteFile(path, data, 0o600))
		}
	}
	s.Start()
	for i, c := range cases {
		for j, id := range ids[i] {
			if s.Has(id) != (j < c.kept) {
				t.Errorf("after %s, it is %v that pack %d is there", c.name, s.Has(id), j)
			}
		}
	}
	mustBeWritable(t, s)
}

// startDiskClock starts a clock that syncs a file at each tick. It keeps real time while a sync takes less than a tick,
// and otherwise runs as slowly as the disk does.
func startDiskClock(t *testing.T) (elapsed func() time.Duration) {
	const tick = 30 * time.Millisecond
	file, err := os.Create(filepath.Join(t.TempDir(), "clock"))
	Must(t, err)
	var (
		ticking sync.WaitGroup
		counted atomic.Int64
	)
	ticking.Go(func() {
		defer file.Close()
		for t.Context().Err() == nil {
			began := time.Now()
			_, err := file.WriteString(".")
			if err := errors.Join(err, file.Sync()); err != nil {
				t.Error(err)
				return
			}
			excused := max(time.Since(began)-tick, 0)
			time.Sleep(tick - time.Since(began))
			counted.Add(int64(time.Since(began) - excused))
		}
	})
	t.Cleanup(ticking.Wait)
	return func() time.Duration { return time.Duration(counted.Load()) }
}

func TestVacuumsRaceWrites(t *testing.T) {
	t.Parallel()
	s := NewCluster(t, 1).Servers[0]
	ctx, stop := context.WithCancel(t.Context())
	var (
		wg   sync.WaitGroup
		kept [8][]actor.PackID
	)
	for range 3 {
		wg.Go(func() {
			for ctx.Err() == nil {
				s.Vacuum(ctx, 1, 0)
			}
		})
	}
	for w := range kept {
		wg.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				id := idIn(1)
				if err := s.Put(t.Context(), id, Pack(id, 2000)); err != nil {
					t.Error(err)
				}
				if _, err := s.Get(t.Context(), id, 100, 100); err != nil {
					t.Error(err)
				}
				if i%4 == 0 {
					kept[w] = append(kept[w], id)
				} else if found, err := s.Delete(t.Context(), id); !found {
					t.Errorf("not deleted: %v", err)
				}
			}
		})
	}
	defer wg.Wait()
	defer stop()
	// A vacuum waits for some twenty syncs in a row, so on a slow disk a hundred take minutes. Only that excuses
	// a run of over two minutes. The disk is measured outside the server, so a stall of the server excuses nothing.
	const vacuums = 100
	elapsed := startDiskClock(t)
	if strict.On() { // A server that itself slows the disk is then not excused.
		began := time.Now()
		elapsed = func() time.Duration { return time.Since(began) }
	}
	for done := 0; done < vacuums; {
		Eventually(t, func() error {
			status, err := s.Status(ctx)
			if err != nil || status.Volumes[0].Vacuums == done {
				return fmt.Errorf("no vacuum has followed number %d: %v", done, err)
			}
			done = status.Volumes[0].Vacuums
			return nil
		})
		if took := elapsed(); took > 2*time.Minute {
			t.Fatalf("only %d vacuums in %v, not counting the time that a slow disk took", done, took)
		}
	}
	stop()
	wg.Wait()
	s.Kill()
	s.Start()
	total := 0
	for _, ids := range kept {
		mustHave(t, s, ids...)
		total += len(ids)
	}
	if keys, err := s.List(t.Context(), 1); len(keys) != total {
		t.Errorf("%d packs are listed, not %d: %v", len(keys), total, err)
	}
}

func TestRotIsToldFromAbsence(t *testing.T) {
	t.Parallel()
	s := NewCluster(t, 1).Servers[0]
	for _, size := range []int{1000, 3 << 20} {
		id := NewID()
		place := seaweed.PlaceOf(id)
		if _, err := s.Identify(t.Context(), place.Volume, place.Key); !errors.Is(err, store.ErrNotFound) {
			t.Errorf("a missing needle: %v", err)
		}
		Must(t, s.Put(t.Context(), id, Pack(id, size)))
		if got, err := s.Identify(t.Context(), place.Volume, place.Key); got != id {
			t.Errorf("identified as %s: %v", got, err)
		}
		Rot(t, s.File(place.Volume, ".dat"), id, AtData)
		for _, n := range []int{-1, 500} {
			if _, err := s.Get(t.Context(), id, 0, n); !errors.Is(err, actor.ErrDamaged) {
				t.Errorf("%d bytes of a rotten pack of %d: %v", n, size, err)
			}
		}
	}
}

func TestFullDiskCanBeRestarted(t *testing.T) {
	t.Parallel()
	disk := SmallDisk(t, 32<<20)
	s := NewCluster(t, 0).Add(filepath.Join(disk, "store"))
	s.Start()
	ids := []actor.PackID{idIn(1), idIn(2)}
	for _, id := range ids {
		Must(t, s.Put(t.Context(), id, Pack(id, 1<<20)))
	}
	if os.WriteFile(filepath.Join(disk, "filler"), make([]byte, 32<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	if id := idIn(1); s.Put(t.Context(), id, Pack(id, 1<<20)) == nil {
		t.Error("a put on a full disk succeeded")
	}
	s.Kill()
	s.Start()
	mustHave(t, s, ids...)
	Must(t, os.Remove(filepath.Join(disk, "filler")))
	mustBeWritable(t, s)
}

func TestRevive(t *testing.T) {
	t.Parallel()
	s := NewCluster(t, 0).Add(NewDisk(t).Dir)
	s.Start()
	putWithGarbage(t, s)
	for i, harm := range []string{"VacuumVolumeCommit", "VolumeMarkReadonly", "VolumeUnmount"} {
		id := idIn(i + 1)
		Must(t, s.Put(t.Context(), id, Pack(id, 1000)))
		var volume seaweed.Volume
		Eventually(t, func() error {
			var harmErr error
			if harm == "VacuumVolumeCommit" {
				harmErr = closeVolume(t, s, i+1)
			} else {
				harmErr = s.Order(t.Context(), harm, i+1)
			}
			status, err := s.Status(t.Context())
			Must(t, err)
			if volume = status.Volumes[i]; volume.Open() && !volume.ReadOnly {
				return fmt.Errorf("%s did no harm: %v", harm, harmErr)
			}
			return nil
		})
		Must(t, s.Reopen(t.Context(), i+1, volume.ReadOnly))
		mustHave(t, s, id)
	}
	mustBeWritable(t, s)
}
