package agent

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/test/knownbug"
)

func TestAForkDoesNotWaitForItsSourcesClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := New("", "")
		callAs := func(actor string) {
			r := httptest.NewRequest(http.MethodGet, "/health", nil)
			r.Header.Set("Torpor-Actor", actor)
			a.ServeHTTP(httptest.NewRecorder(), r)
			synctest.Wait()
		}
		callAs("source")
		watcher := open(t, &a.streams, "watcher 1")
		s, _ := a.streams.open("command", processKeepalive)
		free := make(chan struct{})
		go func() {
			defer close(free)
			for s.push(make([]byte, batch)) {
			}
		}()
		callAs("source")
		if s.finished() {
			t.Error("the source lost its stream")
		}
		callAs("fork")
		if !s.finished() || watcher.finished() {
			t.Errorf("in the fork, the command's stream has ended: %v; the watcher: %v", s.finished(), watcher.finished())
		}
		<-free
	})
}

func TestStreamsThatAMoveHasCutAreKeptAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(streams)
		message := make([]byte, capacity)
		for n := 0; ; n++ {
			s, err := table.open(fmt.Sprint(n), processKeepalive)
			if err != nil {
				break
			}
			s.push(message)
			if _, err := table.find("0"); err != nil || n > maxSpared/capacity {
				t.Fatalf("with %d full streams, looking for the first gave %v", n, err)
			}
		}
		time.Sleep(fullTimeout)
		open(t, table, "later")
	})
}

func TestAnInputThatIsSentAgainIsTakenOnce(t *testing.T) {
	from, to, err := os.Pipe()
	check(t, err)
	defer from.Close()
	in := &input{file: to}
	for _, n := range []inputName{{"taken", false}, {"taken", true}, {"refused", true}, {"refused", true}} {
		_, err := in.write([]byte(n.name+" "), n)
		check(t, err)
	}
	in.close()
	if got, _ := io.ReadAll(from); string(got) != "taken refused " {
		t.Errorf("the process got %q", got)
	}
}

// A move throws away what is on its way, and that may be the end of a stream.
func TestALargeStreamThatHasEndedIsKeptForAClientThatReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(streams)
		for n := range 80 {
			s := open(t, table, fmt.Sprint(n))
			feed(s, 1, window/2)
			synctest.Wait()
			r := httptest.NewRequest(http.MethodPost, "/", nil)
			r.Header.Set(protocol.HeaderReleases, "true")
			check(t, s.serve(&call{w: httptest.NewRecorder(), r: r}, 0, ""))
		}
		time.Sleep(2 * deliveryGrace)
		open(t, table, "later")
		_, err := table.find("0")
		check(t, err)
	})
}

func TestSmallStreamsThatHaveJustEndedAreKeptHoweverMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(streams)
		for n := range 2 * mostBytes / protocol.KeptAbove {
			s := open(t, table, fmt.Sprint(n))
			feed(s, 1, protocol.KeptAbove/2)
			synctest.Wait()
			r := httptest.NewRequest(http.MethodPost, "/", nil)
			r.Header.Set(protocol.HeaderReleases, "true")
			check(t, s.serve(&call{w: httptest.NewRecorder(), r: r}, 0, ""))
		}
		_, err := table.find("0")
		check(t, err)
	})
}

// serveCut gives a stream one response, which is cut at once, to a client that releases its streams. It returns the last frame.
func serveCut(t *testing.T, s *stream) *protocol.Last {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
	r.Header.Set(protocol.HeaderReleases, "true")
	r.Header.Set(protocol.HeaderPauses, "0")
	w := httptest.NewRecorder()
	synctest.Wait()
	check(t, s.serve(&call{w: w, r: r}, 0, ""))
	_, last := frames(t, w.Body.Bytes())
	return last
}

func TestAClientIsAskedToReleaseSmallStreamsOnlyWhileManyAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(streams)
		// run returns whether the client was asked to release the stream, which it then does.
		run := func(name string) bool {
			s := open(t, table, name)
			feed(s, 1, protocol.KeptAbove/2)
			asked := serveCut(t, s).Release
			if asked {
				table.forget(name, 0)
			}
			return asked
		}
		if run("first") {
			t.Error("the first small stream cost a request")
		}
		for n := range 200 {
			run(fmt.Sprint(n))
		}
		time.Sleep(protocol.KeptFor - time.Second)
		if kept := table.sweepLocked(time.Now()); kept > fewBytes {
			t.Errorf("%d bytes are kept", kept)
		}
		_, err := table.find("first")
		check(t, err)
		time.Sleep(time.Second)
		if run("later") {
			t.Error("a small stream cost a request, long after the others")
		}
	})
}

func TestAFullStreamWaitsForAsLongAsItsClientMayComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := New("", "")
		keep := func(name, pauses string) {
			r := httptest.NewRequest(http.MethodPost, "/agent.Stream/Keep", strings.NewReader(`{"stream":"`+name+`"}`))
			r.Header.Set("Content-Type", "application/json")
			r.Header.Set(protocol.HeaderPauses, pauses)
			a.ServeHTTP(httptest.NewRecorder(), r)
		}
		cut := func(name string) *stream {
			s := open(t, &a.streams, name)
			feed(s, 100, 100<<10)
			serveCut(t, s)
			return s
		}
		s := cut("slow")
		for range 3 {
			time.Sleep(protocol.KeptFor - time.Second)
			if s.finished() {
				t.Fatalf("the stream was given up while its client was still there: %v", s.last.Error)
			}
			keep("slow", "0")
		}
		time.Sleep(protocol.KeptFor + 2*time.Second)
		if !s.finished() {
			t.Error("the process still waits for a client that has gone")
		}

		s = cut("ended by a pause")
		keep("another", "1")
		time.Sleep(fullTimeout + 2*time.Second)
		if !s.finished() {
			t.Error("the process still waits for a handle that a pause has ended")
		}
	})
}

// Each kind is more than the sweep would keep for a client that does not release its streams.
func TestNewCommandsPushOutNoStreamWhoseClientMayComeBack(t *testing.T) {
	for name, kind := range map[string]struct{ count, size int }{
		"ended":          {2 * fewStreams, 1},
		"to be released": {mostBytes/window + 8, window},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table := new(streams)
				message := append([]byte("{"), make([]byte, kind.size)...)
				for n := range kind.count {
					s := open(t, table, fmt.Sprint(n))
					s.push(message)
					s.finish(nil)
					r := httptest.NewRequest(http.MethodPost, "/", nil)
					r.Header.Set(protocol.HeaderReleases, "true")
					check(t, s.serve(&call{w: httptest.NewRecorder(), r: r}, 0, ""))
				}
				time.Sleep(protocol.KeptFor - time.Second)
				open(t, table, "in time")
				_, err := table.find("0")
				check(t, err)

				time.Sleep(time.Second)
				open(t, table, "too late")
				if _, err := table.find("0"); err == nil {
					t.Error("the stream of a client that has gone is still kept")
				}
			})
		})
	}
}

func TestAFullStreamOutlastsALongAbsenceOfItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, new(streams), "cut off")
		feed(s, 100, 100<<10)
		serveCut(t, s)
		time.Sleep(10 * time.Minute)
		var lost error
		if s.finished() {
			lost = fmt.Errorf("the stream was given up: %v", s.last.Error)
		}
		knownbug.Expect(t, "KB-63", lost)
	})
}
