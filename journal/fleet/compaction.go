//go:build ignore

// This shows how many writes a second etcd's store takes while it compacts 4,000,000 keys.
// Build it with `go build` for stock etcd, and with third_party/etcd/build.sh for ours.
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

const keys = 4_000_000

func main() {
	dir, _ := os.MkdirTemp("", "compaction")
	defer os.RemoveAll(dir)
	s := mvcc.NewStore(zap.NewNop(), backend.NewDefaultBackend(zap.NewNop(), filepath.Join(dir, "db")), &lease.FakeLessor{}, mvcc.StoreConfig{})
	put := func(i int) { s.Put(fmt.Appendf(nil, "a/agent-%d", i), make([]byte, 50), lease.NoLease) }
	for i := range keys {
		put(i)
	}
	for second := range 16 {
		if second == 2 {
			fmt.Print("| ")
			s.Compact(traceutil.TODO(), s.Rev())
		}
		n := 0
		for began := time.Now(); time.Since(began) < time.Second; n++ {
			put(rand.IntN(keys))
		}
		fmt.Print(n, " ")
	}
	fmt.Println()
}
