package nodelog_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/nodelogtest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, client *nodelog.Client) *nodelog.Writer {
	t.Helper()
	w, err := client.Open(t.Context())
	must(t, err)
	t.Cleanup(w.Close)
	return w
}

// openOnAll opens a log on every keeper of the set. On a busy machine, Open may leave out one that is slow.
func openOnAll(t testing.TB, set *nodelogtest.Set) *nodelog.Writer {
	t.Helper()
	for {
		w := open(t, set.Client("node"))
		if len(w.Acknowledged()) == len(set.All()) {
			return w
		}
		w.Close()
	}
}

func write(t testing.TB, w *nodelog.Writer, entry string) {
	t.Helper()
	must(t, nodelog.Wait(t.Context(), w.Append([]byte(entry))))
}

// writeToAll also waits for the copies that are not in the quorum.
func writeToAll(t testing.TB, w *nodelog.Writer, entry string) {
	t.Helper()
	write(t, w, entry)
	for slices.Min(w.Acknowledged()) < w.Length() {
		time.Sleep(time.Millisecond)
	}
}

func seal(t testing.TB, set *nodelogtest.Set, log nodelog.Log, proof nodelog.Proof) ([]string, error) {
	entries, err := set.Client("reaper").Seal(t.Context(), log, proof)
	var texts []string
	for _, entry := range entries {
		texts = append(texts, string(entry))
	}
	return texts, err
}

func TestASealUnderLoadFindsEveryAcknowledgedEntryInOrder(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{4, 3}, {3, 3}, {4, 1}, {1, 1}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			set := nodelogtest.Start(t, size[0], size[1])
			w := openOnAll(t, set)
			acknowledged := make([]int, 16)
			var callers, warm sync.WaitGroup
			for caller := range acknowledged {
				warm.Add(1)
				callers.Go(func() {
					warmed := sync.OnceFunc(warm.Done)
					defer warmed()
					for n := 0; nodelog.Wait(t.Context(), w.Append(fmt.Append(nil, caller, n)), w.Check()) == nil; n++ {
						acknowledged[caller]++
						if n == 20 {
							warmed()
						}
					}
				})
			}
			warm.Wait()
			entries, err := seal(t, set, w.Log(), nodelog.Proof{Acknowledged: w.Acknowledged()})
			must(t, err)
			if err := nodelog.Wait(t.Context(), w.Check()); !errors.Is(err, nodelog.ErrSealed) {
				t.Errorf("a check after the seal: %v", err)
			}
			callers.Wait()
			<-w.Worn()
			found := make([]int, len(acknowledged))
			for _, entry := range entries {
				var caller, n int
				fmt.Sscan(entry, &caller, &n)
				if n != found[caller] {
					t.Fatalf("caller %d's entry %d is in the place of %d", caller, n, found[caller])
				}
				found[caller]++
			}
			for caller, n := range acknowledged {
				if n <= 20 || found[caller] < n {
					t.Errorf("caller %d had %d entries acknowledged, and the seal found %d", caller, n, found[caller])
				}
			}
		})
	}
}

func TestAppendsAndChecksNeedAQuorumOfEachKind(t *testing.T) {
	t.Parallel()
	for name, struck := range map[string][]int{"two keepers": {0, 1}, "two anchors": {4, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			set := nodelogtest.Start(t, 4, 3)
			w := openOnAll(t, set)
			for _, i := range struck {
				set.All()[i].Freeze()
			}
			tickets := []nodelog.Ticket{w.Append([]byte("entry")), w.Check()}
			for _, ticket := range tickets {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				if err := nodelog.Wait(ctx, ticket); !errors.Is(err, context.DeadlineExceeded) {
					t.Fatalf("with no quorum: %v", err)
				}
			}
			set.All()[struck[0]].Thaw()
			must(t, nodelog.Wait(t.Context(), tickets...))
			for _, i := range struck {
				set.All()[i].Restart()
			}
			for _, ticket := range []nodelog.Ticket{w.Check(), w.Append([]byte("late"))} {
				if err := nodelog.Wait(t.Context(), ticket); !errors.Is(err, nodelog.ErrBroken) {
					t.Errorf("after two restarts: %v", err)
				}
			}
		})
	}
}

func TestFrozenKeepersHoldNothingUpAndAreLeftOutUntilTheyThaw(t *testing.T) {
	t.Parallel()
	set := nodelogtest.Start(t, 4, 3)
	w := openOnAll(t, set)
	set.Keepers[0].Freeze()
	set.Anchors[0].Freeze()
	for range 50 {
		must(t, nodelog.Wait(t.Context(), w.Append([]byte("entry")), w.Check()))
	}
	write(t, w, string(make([]byte, 8<<20))) // This is more than a socket holds.
	<-w.Worn()
	write(t, w, "a worn log still works")

	next := open(t, set.Client("node"))
	if log := next.Log(); len(log.Keepers) != 3 || len(log.Anchors) != 2 {
		t.Fatalf("the next log is %+v", log)
	}
	write(t, next, "entry")
	set.Anchors[0].Thaw()
	<-next.Worn()
	must(t, next.Err())

	// Every copy of the smaller log has each entry, so it can lose one more of each kind.
	set.Keepers[1].Kill()
	set.Anchors[1].Kill()
	if entries, err := seal(t, set, next.Log(), nodelog.Proof{}); len(entries) != 1 {
		t.Errorf("the smaller log has %q: %v", entries, err)
	}
}

func TestOpenTakesOtherKeepersOrSaysThatThereAreTooFew(t *testing.T) {
	t.Parallel()
	set := nodelogtest.Start(t, 6, 3)
	for _, k := range set.Keepers[:3] {
		k.Kill()
	}
	write(t, open(t, set.Client("node")), "entry")
	set.Keepers[3].Kill()
	if _, err := set.Client("node").Open(t.Context()); !errors.Is(err, nodelog.ErrTooFew) {
		t.Errorf("with two keepers: %v", err)
	}
	set.Keepers[3].Restart()
	set.Anchors[0].Kill()
	set.Anchors[1].Kill()
	if _, err := set.Client("node").Open(t.Context()); !errors.Is(err, nodelog.ErrTooFew) {
		t.Errorf("with one anchor of three: %v", err)
	}
}

func TestALogIsWornBeforeItIsFull(t *testing.T) {
	t.Parallel()
	w := openOnAll(t, nodelogtest.Start(t, 1, 1))
	half := make([]byte, 32<<20)
	w.Append(half)
	<-w.Worn()
	must(t, w.Err())
	if err := nodelog.Wait(t.Context(), w.Append(half)); !errors.Is(err, nodelog.ErrBroken) {
		t.Errorf("an append past the limit: %v", err)
	}
}

func TestKeepersDisksDoNotShowEntries(t *testing.T) {
	t.Parallel()
	set := nodelogtest.Start(t, 1, 1)
	w := openOnAll(t, set)
	write(t, w, "a-request-id")
	var disk []byte
	files, _ := filepath.Glob(filepath.Join(set.Keepers[0].Dir, "*"))
	for _, file := range files {
		data, err := os.ReadFile(file)
		must(t, err)
		disk = append(disk, data...)
	}
	if !bytes.Contains(disk, []byte(w.Log().ID)) || bytes.Contains(disk, []byte("a-request-id")) {
		t.Error("the disk should have the log's id, and not its entry")
	}
}

func TestASweepFreesWhatFreeHasMissed(t *testing.T) {
	t.Parallel()
	set := nodelogtest.Start(t, 1, 1)
	client := set.Client("node")
	freed := openOnAll(t, set).Log()
	unreaped := openOnAll(t, set).Log()
	set.Keepers[0].Kill()
	client.Free(t.Context(), freed)
	set.Keepers[0].Restart()
	current := openOnAll(t, set)
	if keeper, anchor := set.Keepers[0].Logs(), set.Anchors[0].Logs(); keeper != 3 || anchor != 2 {
		t.Fatalf("the keeper has %d logs, and the anchor %d", keeper, anchor)
	}
	must(t, client.Sweep(t.Context(), current.Log(), func(_ context.Context, _, id string) (bool, error) { return id == unreaped.ID, nil }))
	write(t, current, "a log that has a writer is never swept")
	set.Keepers[0].Restart()
	if n := set.Keepers[0].Logs(); n != 2 {
		t.Errorf("the keeper has %d logs after the sweep", n)
	}
	_, err := seal(t, set, unreaped, nodelog.Proof{Rebuild: true})
	must(t, err)
}
