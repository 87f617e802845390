//go:build ignore

// Package sysmon slows down the monitor thread of a Go process.
//
// After each pause in a program's work, that thread wakes every 20 µs to look for system calls that
// have blocked. Our processes pause all the time, and in a virtual machine each timer is a trip to the
// hypervisor. Go has no setting for it, but Linux lets one thread's timers be late.
package sysmon

import (
	"fmt"
	"os"
)

// slack is in nanoseconds. A goroutine may wait twice as long for a processor, but only
// when every one of them is held by a blocked system call.
const slack = "500000"

// Calm does its best: it needs CAP_SYS_NICE, and a program without cgo, whose monitor is its second thread.
//
// Preconditions: the process has reached main, and its pid cannot be reused.
func Calm(pid int) {
	dir, err := os.Open(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return
	}
	defer dir.Close()
	if threads, _ := dir.Readdirnames(2); len(threads) == 2 { // in the order of their birth
		_ = os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", []byte(slack), 0)
	}
}
