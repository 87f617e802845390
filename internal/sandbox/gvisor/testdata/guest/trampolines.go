package main

import (
	"encoding/binary"
	"os"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// getpids makes one system call from each of 155 places.
func getpids()

// fillTable gives trampolines to all of those places, which fills three pages of gVisor's table.
func fillTable() {
	for range 500 {
		getpids()
	}
}

// countTrampolines reads the header of the table.
func countTrampolines() int {
	found := regexp.MustCompile(`(?m)^(\w+)-.*\[usertrap\]$`).FindSubmatch(must(os.ReadFile("/proc/self/maps")))
	if found == nil {
		return 0
	}
	memory := must(os.Open("/proc/self/mem"))
	defer memory.Close()
	var header [4]byte
	must(memory.ReadAt(header[:], must(strconv.ParseInt(string(found[1]), 16, 64))))
	return int(binary.NativeEndian.Uint32(header[:])) - 1
}

// spin forks. After fillTable, the child's threads go through the table's last page for ever, and no other, and count their turns.
func spin(turns *byte, threads int) (pid int)

func init() {
	var turns []byte
	var child int
	ops["getpids"] = func(args) any { getpids(); return "ok" }
	ops["fill-table"] = func(args) any { fillTable(); return "ok" }
	ops["trampolines"] = func(args) any { return countTrampolines() }
	ops["spin"] = func(a args) any {
		turns = must(unix.Mmap(-1, 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS))
		fillTable()
		child = spin(&turns[0], a.int(0))
		return "ok"
	}
	// spun waits until the child has made some more turns, or has ended.
	ops["spun"] = func(args) any {
		for from := binary.NativeEndian.Uint64(turns); binary.NativeEndian.Uint64(turns) < from+1000; time.Sleep(time.Millisecond) {
			var status unix.WaitStatus
			if must(unix.Wait4(child, &status, unix.WNOHANG, nil)) == child {
				panic(status.Signal())
			}
		}
		return "ok"
	}
}
