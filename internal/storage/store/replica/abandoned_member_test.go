package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestAnAbandonedMemberStaysInTheSetOnlyIfNoOtherCanTakeItsPlace(t *testing.T) {
	for abandoned, want := range map[string]string{"z1": "x1 x2 y1 y2 z2", "z1 z2": "x1 x2 y1 y2 z1"} {
		var list []actor.StoreServer
		for name := range strings.FieldsSeq("x1 x2 y1 y2 z1 z2 x3 y3") {
			s := actor.StoreServer{Name: name, Machine: name, Zone: name[:1]}
			if strings.Contains(abandoned, name) {
				s.Retiring, s.Abandoned = true, 1
			}
			list = append(list, s)
		}
		all := Unconnected(list)
		if got := all.chooseSet(all[:setSize], func(s *Server) bool { return s.Retiring }); !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("with %s abandoned, the set is %v", abandoned, got)
		}
	}
}
