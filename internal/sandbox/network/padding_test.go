package network

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// paddedSegment returns a frame that has a TCP segment with data bytes in it, and then padding bytes that are no part of the packet.
func paddedSegment(fields header.TCPFields, data, padding int) []byte {
	length := header.IPv4MinimumSize + header.TCPMinimumSize + data
	frame := make([]byte, header.EthernetMinimumSize+length+padding)
	header.Ethernet(frame).Encode(&header.EthernetFields{Type: header.IPv4ProtocolNumber})
	ip := header.IPv4(frame[header.EthernetMinimumSize:])
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(length), TTL: 64, Protocol: uint8(header.TCPProtocolNumber), SrcAddr: guestAddr, DstAddr: hostAddr,
	})
	ip.SetChecksum(^ip.CalculateChecksum())
	fields.DataOffset = header.TCPMinimumSize
	fields.WindowSize = 1000
	header.TCP(ip.Payload()).Encode(&fields)
	return frame
}

// A sentry that is taken over sends single bytes out of order. All of its connections together may hold about 170 MiB.
func TestPaddedFramesCannotFillTheNode(t *testing.T) {
	const connections, segments, promised = 100, 300, 170 << 20
	for _, c := range []struct {
		name    string
		padding int
	}{{"control", 0}, {"padded", 60_000}} {
		t.Run(c.name, func(t *testing.T) {
			_, port := outside(t)
			link, fd := socketPair(t)
			defer link.Close()
			defer unix.Close(fd)
			(&guest{link: link}).connect(t, "localhost").OpenEgress(alwaysOpen)
			var before, after runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			answer := make([]byte, 1<<16)
			for from := range uint16(connections) {
				fields := header.TCPFields{SrcPort: 1000 + from, DstPort: port, Flags: header.TCPFlagSyn}
				unix.Write(fd, paddedSegment(fields, 0, 0))
				for fields.Flags != header.TCPFlagAck {
					_, err := unix.Read(fd, answer)
					must(t, err)
					got := header.TCP(header.IPv4(answer[header.EthernetMinimumSize:]).Payload())
					if got.DestinationPort() == fields.SrcPort {
						fields.SeqNum, fields.AckNum = 1, got.SequenceNumber()+1
						fields.Flags = header.TCPFlagAck
					}
				}
				unix.Write(fd, paddedSegment(fields, 0, 0))
				time.Sleep(10 * time.Millisecond)
				for range segments {
					fields.SeqNum += 2
					unix.Write(fd, paddedSegment(fields, 1, c.padding))
				}
			}
			time.Sleep(time.Second)
			runtime.GC()
			runtime.GC() // The second empties the pools.
			runtime.ReadMemStats(&after)
			grown := int64(after.HeapAlloc) - int64(before.HeapAlloc)
			t.Logf("the node holds %d MiB", grown>>20)
			if grown > promised {
				t.Fail()
			}
		})
	}
}
