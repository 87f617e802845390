//go:build ignore

// Links joins some TUN devices as a slow network, for kernels that have no netem. Device link-N has the address 10.1.0.N+1.
//
// Usage: links COUNT ONE_WAY_DELAY MB_PER_SECOND
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

type packet struct {
	data []byte
	sent time.Time
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	count := must(strconv.Atoi(os.Args[1]))
	delay := must(time.ParseDuration(os.Args[2]))
	perByte := 1e3 / must(strconv.ParseFloat(os.Args[3], 64)) // This is in nanoseconds.
	queues := make([]chan packet, count)
	for i := range queues {
		queues[i] = make(chan packet, 4096)
	}
	for i := range queues {
		fd := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0))
		request := must(unix.NewIfreq(fmt.Sprint("link-", i)))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
		go forward(fd, queues)
		go deliver(fd, queues[i], delay, perByte)
	}
	select {}
}

// forward queues each packet that a device sends for the device that has its address.
func forward(fd int, queues []chan packet) {
	buffer := make([]byte, 1<<16)
	for {
		n, _ := unix.Read(fd, buffer)
		if n < 20 || buffer[0]>>4 != 4 {
			continue
		}
		if to := int(buffer[19]) - 1; to >= 0 && to < len(queues) {
			queues[to] <- packet{append([]byte(nil), buffer[:n]...), time.Now()}
		}
	}
}

// deliver writes each packet once the link has carried it.
func deliver(fd int, queue chan packet, delay time.Duration, perByte float64) {
	var free time.Time
	for p := range queue {
		if free.Before(p.sent) {
			free = p.sent
		}
		free = free.Add(time.Duration(perByte * float64(len(p.data))))
		if left := time.Until(free.Add(delay)); left > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(left))), nil)
		}
		_, _ = unix.Write(fd, p.data)
	}
}
