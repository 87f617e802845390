package clients

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

const (
	largeFile   = 200_000_000
	largeOutput = "head -c 50000000 /dev/zero"
)

// BenchmarkCalls times each call through each client, one language after another. A driver also sums what it has read.
func BenchmarkCalls(b *testing.B) {
	small, _ := randomFile(b, 1000)
	large, _ := randomFile(b, largeFile)
	input, _ := randomFile(b, 50_000_000)
	var users []*user
	for _, language := range slices.Sorted(maps.Keys(drivers)) {
		u := newUser(b, language, drivers[language](b), cluster.Info().Routers)
		u.do(step{Op: "call", Name: stayAwake})
		u.do(step{Op: "snapshot", Name: u.id})
		users = append(users, u)
	}
	same := func(s step) func(*user) step { return func(*user) step { return s } }
	named := func(op string) func(*user) step {
		return func(u *user) step { return step{Op: op, Name: rig.NewName(u.id)} }
	}
	for _, call := range []struct {
		name string
		step func(*user) step
	}{
		{"request", same(step{Op: "call", Name: "/log"})},
		{"durable", same(step{Op: "call", Name: "/log", Durable: true})},
		{"timers", same(step{Op: "timers"})},
		{"fork", named("fork")},
		{"snapshot", named("snapshot")},
		{"run", same(step{Op: "run", Text: "true"})},
		{"write", same(step{Op: "write", Name: "/tmp/file", File: small})},
		{"read", same(step{Op: "read", Name: "/tmp/file"})},
		{"output-50MB", same(step{Op: "run", Text: largeOutput})},
		{"input-50MB", same(step{Op: "run", Text: "wc -c", File: input})},
		{"lines-100k", same(step{Op: "run", Text: "python3 -u -c 'for i in range(100000): print(i)'"})},
		{"write-200MB", same(step{Op: "write", Name: "/tmp/file", File: large})},
		{"read-200MB", same(step{Op: "read", Name: "/tmp/file"})},
		{"rewind", func(u *user) step { return step{Op: "rewind", Name: u.id} }},
	} {
		for _, u := range users {
			b.Run(call.name+"/"+u.language, func(b *testing.B) {
				u.t = b
				for b.Loop() {
					u.do(call.step(u))
				}
			})
		}
	}
}

func BenchmarkMCP(b *testing.B) {
	h := adminHost(b)
	id := h.create()
	h.use("snapshot_sandbox", object{"id": id, "snapshot": id})
	h.sh(id, fmt.Sprintf("yes | head -c %d >/tmp/large", largeFile))
	for _, call := range []struct {
		name, tool string
		args       object
	}{
		{"run", "run_command", object{"id": id, "command": "true"}},
		{"write", "write_file", object{"id": id, "path": "/tmp/file", "content": strings.Repeat("x", 1000)}},
		{"read", "read_file", object{"id": id, "path": "/tmp/file"}},
		{"output-50MB", "run_command", object{"id": id, "command": largeOutput}},
		{"write-8MB", "write_file", object{"id": id, "path": "/tmp/file", "content": strings.Repeat("x", 8_000_000)}},
		{"read-end-of-200MB", "read_file", object{"id": id, "path": "/tmp/large", "offset": largeFile - 32768}},
		{"rewind", "rewind_sandbox", object{"id": id, "snapshot": id}},
	} {
		b.Run(call.name, func(b *testing.B) {
			h.t = b
			for b.Loop() {
				h.use(call.tool, call.args)
			}
		})
	}
}
