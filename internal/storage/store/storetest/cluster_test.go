package storetest

import (
	"net"
	"testing"
)

func TestAnAddressAvoidsAPortThatIsTakenOnEveryAddress(t *testing.T) {
	listener, err := net.Listen("tcp4", ":0")
	Must(t, err)
	defer listener.Close()
	taken := listener.Addr().(*net.TCPAddr).Port
	for range 200 {
		if _, port := address(t, taken-10, taken+1, 2); port == taken || port+1 == taken {
			t.Fatalf("got ports %d and %d, though %d is taken", port, port+1, taken)
		}
	}
}
