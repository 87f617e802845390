package replica

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestWhichAbsentServersMayHideTwoCopies(t *testing.T) {
	// Each letter is the machine of one server.
	for _, c := range []struct {
		absent, present string
		want            bool
	}{
		{"a", "bc", false},
		{"a", "aa", false},
		{"ab", "cd", true},
		{"aa", "aa", true},
		{"ab", "cde", false},
		{"aa", "bb", false},
		{"aaa", "bc", false},
		{"bc", "aaa", true},
	} {
		var all Servers
		for _, machine := range c.absent + c.present {
			all = append(all, &Server{StoreServer: actor.StoreServer{Machine: string(machine)}})
		}
		if got := all.mayHideTwoCopies(all[:len(c.absent)]); got != c.want {
			t.Errorf("with %s absent and %s present, the answer is %v", c.absent, c.present, got)
		}
	}
}
