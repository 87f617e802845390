package replica_test

import (
	"testing"
	"time"

	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAMoveOfTheCatalogOutwaitsAShortStallOfItsServers(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 4)
	st := c.Store("")
	before := putSegment(t, st, 1)
	for _, server := range c.Servers {
		server.Freeze()
	}
	moved := make(chan error, 1)
	go func() { moved <- st.MoveCatalog(t.Context(), Names(c.Servers)) }()
	time.Sleep(750 * time.Millisecond) // By now a put would have turned to other servers.
	for _, server := range c.Servers {
		server.Thaw()
	}
	Must(t, <-moved)
	mustFind(t, st, before)
}
