package repair_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// A needle's flags follow its pack, and its CRC does not cover them. The scrubber must mend such a copy like any other.
func TestOneFlippedFlagDoesNotKillItsServer(t *testing.T) {
	if knownbug.Open(t, "STO-9") {
		return
	}
	const hasTTL = 0x10
	r := newRig(t, 3, 1)
	id := r.live[0]
	s := r.Servers[0]
	path := s.File(seaweed.PlaceOf(id).Volume, ".dat")
	data, err := os.ReadFile(path)
	Must(t, err)
	pack := Pack(id, 20<<10)
	flags := bytes.Index(data, pack) + len(pack)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	Must(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte{data[flags] ^ hasTTL}, int64(flags))
	Must(t, err)

	r.run(true)
	deaths := 0
	for range 3 {
		time.Sleep(6 * time.Second)
		if s.Ping(t.Context()) != nil {
			deaths++
			s.Kill()
			s.Start()
		}
	}
	if deaths > 0 {
		t.Fatalf("the server has died after %d of its 3 starts", deaths)
	}
	r.settle()
}
