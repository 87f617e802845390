package network

import (
	"net"
	"runtime"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"github.com/torpor-dev/torpor/test/knownbug"
)

func liveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A guest reads nothing, and its server sends 8 KB on each of 128 connections. All of them together may hold about 170 MiB.
func TestSingleBytesForAGuestThatDoesNotReadCannotFillTheNode(t *testing.T) {
	if knownbug.Open(t, "SEC-5") {
		return
	}
	const connections, each, promised = 128, 8000, 170 << 20
	for _, c := range []struct {
		name  string
		write int
	}{{"control", each}, {"single bytes", 1}} {
		t.Run(c.name, func(t *testing.T) {
			l, port := outside(t)
			g := newGuest(t)
			g.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPReceiveBufferSizeRangeOption{Min: 4096, Default: 4096, Max: 4096})
			g.connect(t, "localhost").OpenEgress(alwaysOpen)
			var servers []net.Conn
			for range connections {
				_, err := g.dial(t, HostIP, port)
				must(t, err)
				server, err := l.Accept()
				must(t, err)
				defer server.Close()
				server.Write(make([]byte, 16<<10)) // This closes the guest's window.
				servers = append(servers, server)
			}
			before := liveHeapBytes()
			for range each / c.write {
				for _, server := range servers {
					_, err := server.Write(make([]byte, c.write))
					must(t, err)
				}
			}
			time.Sleep(time.Second)
			grown := liveHeapBytes() - before
			t.Logf("the node holds %d MiB for %d KB", grown>>20, connections*each/1000)
			if grown > promised {
				t.Fail()
			}
		})
	}
}
