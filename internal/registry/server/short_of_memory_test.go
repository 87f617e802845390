package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A database of this size is otherwise compacted only when it has grown by half, so deletions gave no room back.
func TestARegistryThatIsShortOfMemoryGetsRoomFromDeletions(t *testing.T) {
	const each = 512 << 10
	var limit atomic.Int64
	limit.Store(1 << 40)
	m := must(Start(t.Context(), Config{Dir: t.TempDir(), Keys: keys, ShortOfMemory: func(n int64) bool {
		return n > limit.Load()
	}}))
	defer m.Close()
	r := dial(t, m.Addr())
	publish(t, r)
	large := func(actor.Template) (actor.Limits, error) {
		return actor.Limits{SetsEgress: true, AllowEgress: []string{strings.Repeat("a", each)}}, nil
	}
	const count = maxDefragInUse/each + 10
	for i := range count {
		first(r.Actors().CreateWithLimits(t.Context(), actor.ID(fmt.Sprint("a", i)), "box", large))
	}
	limit.Store(maxDefragInUse / 2)
	create := func(id actor.ID) error {
		must(r.Catalog().ClaimNumber(t.Context())) // The database counts its free pages only at a write.
		_, _, err := r.Actors().Create(t.Context(), id, "box")
		return err
	}
	tries := 0
	eventually(t, "a creation is refused", func() bool {
		tries++
		return actor.CodeOf(create(actor.ID(fmt.Sprint("b", tries)))) == actor.Overloaded
	})
	for i := range count {
		must(r.Actors().Delete(t.Context(), actor.ID(fmt.Sprint("a", i))))
	}
	eventually(t, "there is room again", func() bool { return create("afterwards") == nil })
}
