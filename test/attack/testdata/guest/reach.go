package main

import (
	"bufio"
	"crypto/tls"
	"errors"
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
	if r.FormValue("privileged") == "true" { // Such a guest has raw sockets, so it must really send on one.
		closed = closed[:1]
		ping, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_RAW, syscall.IPPROTO_ICMP)
		if err == nil {
			err = syscall.Sendto(ping, []byte("\x08\x00\xbb\xb1\x00\x01\x00\x01secret"), 0, addr)
		}
		if err != nil {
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
