package e2b

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/registry"
)

func TestClientsThatConnectAtOnceGetDifferentNumbers(t *testing.T) {
	call := callTo(t, nil)
	var numbers [2]client
	var haveRead, connecting sync.WaitGroup
	haveRead.Add(len(numbers))
	for i := range numbers {
		read := sync.OnceFunc(haveRead.Done)
		connecting.Go(func() {
			_, err := call.Registry.Workspaces().Change(t.Context(), call.ws, func(ws *registry.Workspace) error {
				read()
				haveRead.Wait()
				numbers[i] = addClient(ws, ws.Told)
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	connecting.Wait()
	if numbers[0] == numbers[1] {
		t.Errorf("both are client %d", numbers[0])
	}
}

func TestNoClientCountsAsToldOfMoreThanItWas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ws := registry.Workspace{Clients: []registry.ClientRun{{}}}
	told := []uint64{creator: 0}
	wasFull := false
	for range 3000 {
		c := client(random.IntN(len(told)))
		switch n := random.IntN(100); {
		case n < 60:
			c = addClient(&ws, ws.Told)
			told = append(told, 0)
		case n == 99:
			ws.Told++
			fallthrough
		default:
			c.noteTold(&ws, ws.Told)
		}
		told[c] = ws.Told
		wasFull = wasFull || len(ws.Clients) == maxRuns
		for other := range client(len(told)) {
			got, want := other.told(ws), told[other]
			if got > want || got < want && (other == c || !wasFull) || len(ws.Clients) > maxRuns {
				t.Fatalf("client %d was told of %d, and has %d in %d runs", other, want, got, len(ws.Clients))
			}
		}
	}
	if !wasFull {
		t.Error("the runs never met their bound")
	}
}
