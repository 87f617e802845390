package replica_test

import (
	"fmt"
	"testing"

	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// Every pack needs a copy on the small server, so the room of the other three is of no use.
func TestTheRoomOfOneMachineOrZoneIsNotTheStores(t *testing.T) {
	t.Parallel()
	const disk, size = 128 << 20, 1 << 20
	c := NewCluster(t, 3)
	small := c.Add(SmallDisk(t, disk))
	small.Start()
	for range 90 {
		id := NewID()
		Must(t, small.Put(t.Context(), id, Pack(id, size)))
	}
	for shared, place := range map[string]func(*Server){
		"machine": func(s *Server) { s.Machine, s.Zone = "large", "" },
		"zone":    func(s *Server) { s.Machine, s.Zone = s.Name, "large" },
	} {
		for _, s := range c.Servers[:3] {
			place(s)
		}
		st := c.Store("")
		Eventually(t, func() error { // A server that is slow to answer counts as having no room.
			id := NewID()
			if err := st.Put(t.Context(), id, Pack(id, 1000)); err != nil {
				return err
			}
			_, nearlyFull := st.NearlyFull()
			if now, soon := st.Room(t.Context()); !nearlyFull || now <= 0 || soon > disk {
				return fmt.Errorf("with one large %s, the store has room for %d bytes, and nearlyFull is %v", shared, now, nearlyFull)
			}
			return nil
		})
	}
}
