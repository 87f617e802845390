package agent

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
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
	if knownbug.Open(t, "CLI-5") {
		return
	}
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
