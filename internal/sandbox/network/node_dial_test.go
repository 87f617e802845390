package network

import (
	"fmt"
	"testing"
)

// This test makes no connection, but to a listener of its own.
func TestTheNodeGoesForATenantOnlyWhereItsGuestsMay(t *testing.T) {
	t.Parallel()
	_, port := outside(t)
	for _, host := range []string{"127.0.0.1", "localhost"} {
		address := fmt.Sprint(host, ":", port)
		for allow, want := range map[string]bool{address: true, "hooks.test": false, host + ":1": false} {
			conn, err := DialFor(t.Context(), []string{allow}, nil, address)
			if err == nil {
				conn.Close()
			}
			if (err == nil) != want {
				t.Errorf("with %s allowed, a connection to %s gave %v", allow, address, err)
			}
		}
	}
	if CheckFor([]string{"*"}, fmt.Sprint("127.0.0.1:", port)) == nil {
		t.Error("* allows the node's own loopback")
	}
	for _, allow := range []string{"*", "*.hooks.test"} {
		if _, to, err := targetOf([]string{allow}, nil, "a.hooks.test:443"); err != nil || to.explicit {
			t.Errorf("with %s allowed, a name gave %+v and %v, and its address must be checked", allow, to, err)
		}
	}
}
