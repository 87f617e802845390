package daemon

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/network"
)

// inside gathers the addresses of the cluster's machines, which guests are kept from.
type inside struct {
	network.Machines
	noted sync.Map // by the arguments of note
}

// note takes a member's HOST:PORT, and the addresses that it has published. It does not wait for DNS.
func (in *inside) note(ctx context.Context, addr, published string) {
	key := [2]string{addr, published}
	if _, old := in.noted.LoadOrStore(key, true); old {
		return
	}
	host, _, _ := net.SplitHostPort(addr)
	in.Add(host + " " + published)
	if _, err := netip.ParseAddr(host); err == nil {
		return
	}
	go func() {
		found, err := net.DefaultResolver.LookupHost(ctx, host)
		in.Add(strings.Join(found, " "))
		if err != nil {
			in.noted.Delete(key) // so that it is tried again
		}
	}()
}

// follow notes the registry's members, of whose changes nothing tells us.
func (in *inside) follow(ctx context.Context, members func() []string) {
	for tick := time.Tick(time.Second); ; {
		for _, addr := range members() {
			in.note(ctx, addr, "")
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}
