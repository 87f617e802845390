package network

import (
	"fmt"
	"testing"
)

// --deny-egress adds to the cluster's machines. This test makes no connection, but to a listener of its own.
func TestADeniedAddressIsReachedOnlyByAnEntryThatNamesIt(t *testing.T) {
	t.Parallel()
	var denied Machines
	denied.Add("0.0.0.0/0 ::/0")
	for _, c := range []struct {
		allow            string
		to               string
		without, whenSet bool
	}{
		{"*", "192.175.48.1:443", true, false},
		{"*", "[2620:4f:8000::1]:443", true, false},
		{"example.com", "192.175.48.1:443", true, false},
		{"*.example.com", "192.175.48.1:443", true, false},
		{"10.251.0.0/16", "10.251.0.7:443", true, false},
		{"10.251.0.7:443", "10.251.0.7:443", true, true},
		{"10.251.0.7:443", "10.251.0.7:80", false, false},
	} {
		for machines, want := range map[*Machines]bool{nil: c.without, &denied: c.whenSet} {
			policy, err := NewPolicy([]string{c.allow}, machines, nil)
			must(t, err)
			if err := policy.checkDestination(c.to); (err == nil) != want {
				t.Errorf("with %s allowed, and every address denied: %v, the check of %s gave %v", c.allow, machines != nil, c.to, err)
			}
		}
	}

	_, port := outside(t)
	g := newGuest(t)
	policy, err := NewPolicy([]string{fmt.Sprint("localhost:", port)}, &denied, nil)
	must(t, err)
	nw, err := New(g.link, policy)
	must(t, err)
	defer nw.Close()
	nw.OpenEgress(alwaysOpen)
	_, err = g.dial(t, HostIP, port)
	must(t, err)
}
