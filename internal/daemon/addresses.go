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

// clusterAddresses gathers the addresses of the cluster's machines, which guests may not reach.
type clusterAddresses struct {
	network.Machines
	noted sync.Map // noted has a key for each pair of arguments that note has handled.
}

// note adds a process's HOST:PORT, and the addresses that it has published. It does not wait for DNS.
func (a *clusterAddresses) note(ctx context.Context, addr, published string) {
	key := [2]string{addr, published}
	if _, old := a.noted.LoadOrStore(key, true); old {
		return
	}
	host, _, _ := net.SplitHostPort(addr)
	a.Add(host + " " + published)
	if _, err := netip.ParseAddr(host); err == nil {
		return
	}
	go func() {
		found, err := net.DefaultResolver.LookupHost(ctx, host)
		a.Add(strings.Join(found, " "))
		if err != nil {
			a.noted.Delete(key) // The next call tries again.
		}
	}()
}

// follow notes the registry's members each second, because nothing announces a change to them.
func (a *clusterAddresses) follow(ctx context.Context, members func() []string) {
	tick := time.Tick(time.Second)
	for {
		for _, addr := range members() {
			a.note(ctx, addr, "")
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}
