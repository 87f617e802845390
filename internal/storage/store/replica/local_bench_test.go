package replica

import (
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func BenchmarkLocal(b *testing.B) {
	for _, machines := range []int{11, 155, 1000} {
		b.Run(fmt.Sprint(machines), func(b *testing.B) {
			s := New(nil, "", nil)
			s.servers.Store(new(fleet(machines, 1)))
			for n := byte(0); b.Loop(); n++ {
				s.Local(actor.PackID{Owner: actor.UID{1, n}, Fence: 1})
			}
		})
	}
}
