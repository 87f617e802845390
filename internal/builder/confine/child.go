package confine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Work is what a Process does. dial has its parent make a connection.
type Work func(input []byte, log io.Writer, dial rootfs.Dialer) (outcome []byte)

// Main does the work and exits, if Process.Run has started this process. Otherwise it returns at once.
func Main(work Work) {
	if os.Args[0] != processName {
		return
	}
	if err := runChild(work); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func runChild(work Work) error {
	signal.Ignore(unix.SIGINT, unix.SIGTERM, unix.SIGHUP) // A build goes on for as long as its node takes to stop.
	var limits Limits
	var input []byte
	control, err := connOf(controlFD)
	if err := cmp.Or(err, json.Unmarshal([]byte(os.Args[1]), &limits), json.NewDecoder(os.Stdin).Decode(&input)); err != nil {
		return err
	}
	if err := limits.impose(); err != nil {
		return fmt.Errorf("set its limits: %w", err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // It returns when the parent is gone.
		os.Exit(1)
	}()
	p := &parent{control: control.(*net.UnixConn)}
	_, err = control.Write(append([]byte{sayOutcome}, work(input, os.Stdout, p.dial)...))
	return err
}

func (l Limits) impose() error {
	runtime.GOMAXPROCS(2) // One decompresses, and one sends.
	debug.SetMemoryLimit(l.Memory / 2)
	// If the machine runs short, the kernel then takes builds before it takes actors' work.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	statm, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return err
	}
	var other, dataPages int64
	if _, err := fmt.Sscan(string(statm), &other, &other, &other, &other, &other, &dataPages); err != nil {
		return err
	}
	err = cmp.Or(lower(unix.RLIMIT_DATA, dataPages*int64(os.Getpagesize())+l.Memory), lower(unix.RLIMIT_CPU, int64(l.CPU/time.Second)))
	if err != nil || l.File == 0 {
		return err
	}
	return lower(unix.RLIMIT_FSIZE, l.File)
}

func lower(resource int, to int64) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(resource, &limit); err != nil {
		return err
	}
	limit.Cur = min(limit.Cur, uint64(to))
	limit.Max = limit.Cur
	return unix.Setrlimit(resource, &limit)
}

// parent is the process that has started this one. It makes one connection at a time.
type parent struct {
	dialling sync.Mutex
	control  *net.UnixConn
}

func (p *parent) dial(_ context.Context, _, address string) (net.Conn, error) {
	p.dialling.Lock()
	defer p.dialling.Unlock()
	if _, err := fmt.Fprintf(p.control, "%c%s", askDial, address); err != nil {
		return nil, err
	}
	refusal, rights := make([]byte, LongestOutcome), make([]byte, unix.CmsgSpace(4))
	n, rightsLen, _, _, err := p.control.ReadMsgUnix(refusal, rights)
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(rights[:rightsLen])
	if err != nil || len(messages) == 0 {
		return nil, cmp.Or(err, errors.New(string(refusal[:n])))
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	return connOf(fds[0])
}
