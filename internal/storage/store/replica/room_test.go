package replica

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Other clients' puts that are on their way show in no measurement. So a client must not spend all the room that it sees.
func TestBeyondItsShareAClientHasOnePutAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pack = 2 << 20
		status := seaweed.Status{Disks: []seaweed.DiskStatus{{All: 512 << 20, Free: 100 << 20}}}
		if left := status.Room(); left < 4*pack || left/roomShare >= pack {
			t.Fatalf("the test needs room for a few packs, but for none in a share, and there are %d bytes", left)
		}
		r := &room{
			status:    func(context.Context) (seaweed.Status, error) { return status, nil },
			life:      t.Context(),
			log:       slog.New(slog.DiscardHandler),
			measuring: make(chan struct{}, 1),
		}
		if err := r.take(t.Context(), pack); err != nil {
			t.Fatal(err)
		}
		second := make(chan error, 1)
		go func() { second <- r.take(t.Context(), pack) }()
		synctest.Wait()
		if len(second) > 0 {
			t.Fatalf("a second put did not wait for the first, and got %v", <-second)
		}

		// Meanwhile the other clients' puts take the rest.
		status.Disks[0].Free = 64 << 20
		r.done(pack, nil)
		if err := <-second; !errors.Is(err, errFull) {
			t.Errorf("the second put got %v, and not a refusal", err)
		}
	})
}
