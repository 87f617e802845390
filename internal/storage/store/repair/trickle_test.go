package repair_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestATrickleOfDeletionsDoesNotKeepHoles(t *testing.T) {
	const large, small, size = 200, 1500, 256 << 10
	r := newRig(t, 3, 0)
	r.put(large, size)
	r.put(small, 1<<10)
	r.run(false)
	var length int64
	for i := range small {
		r.collect(r.live[large+i:][:1])
		if i == 50 { // By now repair has seen the trickle.
			r.collect(r.live[:large])
		}
		time.Sleep(50 * time.Millisecond)
		length = 0
		files, _ := filepath.Glob(filepath.Join(r.Servers[0].Config.Dir, "volumes", "*.dat"))
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				length += info.Size()
			}
		}
		if length < large*size/2 {
			return
		}
	}
	t.Errorf("the volumes are still %d MiB long", length>>20)
}
