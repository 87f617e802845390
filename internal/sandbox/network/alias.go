package network

import (
	"fmt"
	"hash/crc32"
	"net/netip"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxAliases is how many names under wildcards a guest can have in use.
const maxAliases = 1024

// aliases gives names under a wildcard made-up addresses in 198.18.0.0/16. The zero value is ready.
type aliases struct {
	mu    sync.Mutex
	names *simplelru.LRU[netip.Addr, string]
	addrs map[string]netip.Addr
}

// of returns a name's address. It goes by a hash, so a name that was forgotten is likely to get its old one.
func (a *aliases) of(name string) netip.Addr {
	a.mu.Lock()
	defer a.mu.Unlock()
	addr := a.addrs[name]
	for n := crc32.ChecksumIEEE([]byte(name)); !addr.IsValid(); n++ {
		next := netip.AddrFrom4([4]byte{198, 18, byte(n >> 8), byte(n)})
		if a.names == nil || !a.names.Contains(next) {
			addr = next
		}
	}
	a.addLocked(addr, name)
	return addr
}

func (a *aliases) addLocked(addr netip.Addr, name string) {
	if a.names == nil {
		a.addrs = map[string]netip.Addr{}
		onEvict := func(_ netip.Addr, name string) { delete(a.addrs, name) }
		a.names, _ = simplelru.NewLRU(maxAliases, onEvict) // It fails only for a size of zero.
	}
	a.names.Add(addr, name)
	a.addrs[name] = addr
}

// name returns what an address stands for, or "".
func (a *aliases) name(addr netip.Addr) (name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.names != nil {
		name, _ = a.names.Get(addr)
	}
	return name
}

// save returns a line "ADDRESS NAME" for each alias, with the oldest first.
func (a *aliases) save() (lines []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.names != nil {
		for _, name := range a.names.Values() {
			lines = fmt.Appendln(lines, a.addrs[name], name)
		}
	}
	return lines
}

// restore adds the alias on one line that save has returned.
func (a *aliases) restore(line string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	text, name, _ := strings.Cut(strings.TrimSpace(line), " ")
	if addr, err := netip.ParseAddr(text); err == nil {
		a.addLocked(addr, name)
	}
}
