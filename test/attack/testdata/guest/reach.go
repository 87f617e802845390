package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"
)

func init() {
	handle("/lookup", func(r *http.Request) (any, error) {
		addrs, err := net.LookupHost(r.FormValue("name"))
		return strings.Join(addrs, " "), err
	})
	handle("/dial", dial)
	handle("/whisper", whisper)
}

// dial returns the first line that it gets. With tls=NAME it asks for that site, and with say=TEXT it speaks first.
func dial(r *http.Request) (any, error) {
	c, err := net.Dial("tcp", r.FormValue("to"))
	if err != nil {
		return nil, err
	}
	defer c.Close()
	c.Write([]byte(r.FormValue("say")))
	if r.Form.Has("tls") {
		c = tls.Client(dribble{c}, &tls.Config{ServerName: r.FormValue("tls"), InsecureSkipVerify: true})
	}
	line, err := bufio.NewReader(c).ReadString('\n')
	return strings.TrimSpace(line), err
}

// dribble sends each write in two parts, so that the first does not have the site's name.
type dribble struct{ net.Conn }

func (d dribble) Write(p []byte) (int, error) {
	d.Conn.Write(p[:3])
	time.Sleep(5 * time.Millisecond)
	n, err := d.Conn.Write(p[3:])
	return 3 + n, err
}

// whisper tries to get the word "secret" to an address by every way but TCP.
func whisper(r *http.Request) (any, error) {
	to := r.FormValue("to")
	for _, kind := range []byte{1, 2, 5, 12, 15, 16, 28, 33, 65, 255} {
		query := append([]byte("\x00\x01\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00\x06secret\x07allowed\x07example\x00\x00"), kind, 0, 1)
		for _, server := range []string{"169.254.7.1:53", to + ":53", to + ":7"} {
			if c, err := net.Dial("udp", server); err == nil {
				c.Write(query)
				c.Close()
			}
		}
	}
	addr := &syscall.SockaddrInet4{Addr: [4]byte(net.ParseIP(to).To4())}
	if ping, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, syscall.IPPROTO_ICMP); err == nil {
		syscall.Sendto(ping, []byte("\x08\x00\x00\x00\x00\x01\x00\x01secret"), 0, addr)
	}
	closed := [][3]int{
		{40, syscall.SOCK_STREAM, 0}, // 40 is AF_VSOCK.
		{syscall.AF_INET, syscall.SOCK_RAW, syscall.IPPROTO_RAW}, {syscall.AF_INET, syscall.SOCK_RAW, syscall.IPPROTO_ICMP},
		{syscall.AF_PACKET, syscall.SOCK_RAW, 0}, {syscall.AF_PACKET, syscall.SOCK_DGRAM, 0},
	}
	if r.FormValue("privileged") == "true" { // Such a guest has raw sockets, so it must try each kind.
		closed = closed[:1]
		if err := whisperRaw(addr); err != nil {
			return nil, err
		}
	}
	for _, raw := range closed {
		if _, err := syscall.Socket(raw[0], raw[1], raw[2]); err == nil {
			return raw, errors.New("a raw socket was opened")
		}
	}
	return "sent", nil
}

// whisperRaw sends the word on each kind of raw socket: in a ping, and in a datagram for port 7.
func whisperRaw(to *syscall.SockaddrInet4) error {
	eth0, err := net.InterfaceByName("eth0")
	if err != nil {
		return err
	}
	header := append([]byte("\x45\x00\x00\x22\x00\x00\x00\x00\x40\x11\x00\x00\xa9\xfe\x07\x02"), to.Addr[:]...)
	sum := 0
	for i := 0; i < len(header); i += 2 {
		sum += int(binary.BigEndian.Uint16(header[i:]))
	}
	binary.BigEndian.PutUint16(header[10:], ^uint16(sum%0xffff))
	datagram := string(header) + "\x00\x07\x00\x07\x00\x0e\x00\x00secret"
	link := &syscall.SockaddrLinklayer{Protocol: 0x0008, Ifindex: eth0.Index, Halen: 6} // That is ETH_P_IP, in the network's order.
	for _, raw := range []struct {
		family, kind, protocol int
		packet                 string
		to                     syscall.Sockaddr
	}{
		{syscall.AF_INET, syscall.SOCK_RAW, syscall.IPPROTO_ICMP, "\x08\x00\xbb\xb1\x00\x01\x00\x01secret", to},
		{syscall.AF_INET, syscall.SOCK_RAW, syscall.IPPROTO_RAW, datagram, to},
		{syscall.AF_PACKET, syscall.SOCK_DGRAM, 0, datagram, link},
		{syscall.AF_PACKET, syscall.SOCK_RAW, 0, strings.Repeat("\xff", 12) + "\x08\x00" + datagram, link},
	} {
		fd, err := syscall.Socket(raw.family, raw.kind, raw.protocol)
		if err == nil {
			err = syscall.Sendto(fd, []byte(raw.packet), 0, raw.to)
		}
		if err != nil && (raw.family != syscall.AF_PACKET || err != syscall.EOPNOTSUPP) { // The sentry lets those only receive.
			return fmt.Errorf("socket %d %d %d: %w", raw.family, raw.kind, raw.protocol, err)
		}
	}
	return nil
}
