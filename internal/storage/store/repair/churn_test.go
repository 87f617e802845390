package repair_test

import (
	"fmt"
	"testing"

	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestABusyServerFreesPacksWithoutAVacuum(t *testing.T) {
	const size = 256 << 10
	r := newRig(t, 3, 0)
	r.run(false)
	Eventually(t, func() error {
		r.put(1, size)
		r.collect(r.live)
		r.live = nil
		status, err := r.Servers[0].Status(t.Context())
		var holes int64
		for _, v := range status.Volumes {
			holes += v.Holes
		}
		if holes < 4*size {
			return fmt.Errorf("the volumes have %d bytes of holes: %v", holes, err)
		}
		return nil
	})
}
