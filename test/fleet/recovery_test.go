package main

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

func TestAFleetServesAgainSoonAfterItsStoreThaws(t *testing.T) {
	if os.Getenv("HEAVY_KNOWN_BUGS") == "" {
		knownbug.CannotTell(t, "KB-26", "its fleet is large, so only `make test-known-bugs` runs it")
	}
	out, err := self(t.Context(), "", "-dir", t.TempDir(), "-seed", "1", "-nice", "0", "-bin", storetest.Bin(t),
		"nodes=10", "actors=100000", "nodes=150", "rest=8s", "load=40,5s", "load=40,80s,store").CombinedOutput()
	t.Logf("\n%s", out)
	slowest := regexp.MustCompile(`,store: .* max (\d+) ms`).FindSubmatch(out)
	if err != nil || slowest == nil {
		t.Fatal("the run failed:", err)
	}
	ms, _ := strconv.Atoi(string(slowest[1]))
	if took := time.Duration(ms) * time.Millisecond; took > faultFor+10*time.Second {
		err = fmt.Errorf("a freeze of %v held a request for %v", faultFor, took)
	}
	knownbug.Expect(t, "KB-26", err)
}
