//go:build ignore

// Command delay joins two TAP devices as a distant link would, for a kernel that lacks netem.
// What goes to the second is held for a time, and is capped in rate.
//
// Usage: delay OUTSIDE INSIDE DELAY MB_PER_SECOND
package main

import (
	"log"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

type packet struct {
	data []byte
	due  time.Time
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func openTap(name string) int {
	fd := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0))
	request := must(unix.NewIfreq(name))
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	return fd
}

// carry calls send with each packet that comes from a device.
func carry(from int, send func([]byte)) {
	buf := make([]byte, 1<<16)
	for {
		if n, err := unix.Read(from, buf); err == nil {
			send(buf[:n])
		}
	}
}

func main() {
	outside, inside := openTap(os.Args[1]), openTap(os.Args[2])
	delay := must(time.ParseDuration(os.Args[3]))
	rate := must(strconv.ParseFloat(os.Args[4], 64)) * 1e6
	line := make(chan packet, 4096)
	go carry(inside, func(data []byte) { unix.Write(outside, data) })
	var free time.Time
	go carry(outside, func(data []byte) {
		if now := time.Now(); free.Before(now) {
			free = now
		}
		free = free.Add(time.Duration(float64(len(data)) / rate * float64(time.Second)))
		line <- packet{append([]byte(nil), data...), free.Add(delay)}
	})
	runtime.LockOSThread()
	for p := range line {
		for time.Until(p.due) > 0 { // The runtime's own timers are good only to a millisecond.
			unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(p.due)))), nil)
		}
		unix.Write(inside, p.data)
	}
}
