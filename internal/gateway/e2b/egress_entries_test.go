package e2b

import (
	"slices"
	"testing"
)

func TestAnIPv4AddressInTheFormOfIPv6IsNotDroppedFromAFilter(t *testing.T) {
	t.Parallel()
	got := asEntries([]string{"::ffff:192.0.2.10", "::ffff:192.0.2.9/120", "::/0", "2001:db8::1", "192.0.2.11/31", "example.test"})
	if want := []string{"192.0.2.10", "192.0.2.0/24", "192.0.2.10/31", "example.test"}; !slices.Equal(got, want) {
		t.Errorf("the entries are %q, want %q", got, want)
	}
}
