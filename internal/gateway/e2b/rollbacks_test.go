package e2b

import (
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
				numbers[i] = addClient(ws)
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
