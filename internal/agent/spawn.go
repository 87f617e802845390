package agent

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// child is a process of ours that leads a session. The agent does not wait for orphans, since gVisor reaps them.
type child struct {
	pid      int
	terminal bool
	// killed is closed when a client or a timeout has killed the child.
	killed chan struct{}

	mu sync.Mutex
	// reaped is set once the process has been waited for. Its pid may then be another's.
	reaped bool
	// sent is the last signal that the child was sent. It stays SIGKILL once it has been that.
	sent syscall.Signal
	// signaled is the child's family as it was before that signal, which may have ended the parents that link it.
	signaled []relative
}

// spawn starts a program on three files. If terminal is set, they are its controlling terminal.
func spawn(acc account, argv []string, env map[string]string, dir string, files []*os.File, terminal bool) (*child, error) {
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return nil, protocol.Errorf(protocol.InvalidArgument, "cwd %q does not exist, or is not a folder", dir)
	}
	program, err := lookPath(argv[0], cmp.Or(env["PATH"], protocol.DefaultPath), dir)
	if err != nil {
		return nil, err
	}
	attr := &syscall.ProcAttr{Dir: dir, Sys: &syscall.SysProcAttr{Setsid: true, Setctty: terminal, Credential: acc.credential()}}
	for _, key := range slices.Sorted(maps.Keys(env)) {
		attr.Env = append(attr.Env, key+"="+env[key])
	}
	for _, f := range files {
		attr.Files = append(attr.Files, f.Fd()) // Fd also makes the file blocking, as a child expects.
	}
	restore := liftExemption()
	pid, err := syscall.ForkExec(program, argv, attr)
	restore()
	if err == syscall.EAGAIN {
		return nil, protocol.Errorf(protocol.ResourceExhausted, "start %s: the actor has all the processes that its template allows", argv[0])
	}
	if err != nil {
		return nil, fmt.Errorf("start %s in %s as %s: %w", argv[0], dir, acc.user.Username, err)
	}
	return &child{pid: pid, terminal: terminal, killed: make(chan struct{})}, nil
}

// lookPath is exec.LookPath with the child's PATH and folder in place of ours.
func lookPath(name, path, dir string) (string, error) {
	if strings.Contains(name, "/") {
		return name, nil
	}
	for _, folder := range filepath.SplitList(path) {
		program := filepath.Join(folder, name)
		if !filepath.IsAbs(program) {
			program = filepath.Join(dir, program)
		}
		if info, err := os.Stat(program); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
			return program, nil
		}
	}
	return "", protocol.Errorf(protocol.NotFound, "%.200q: command not found", name)
}

// wait returns when the process has ended. It uses SIGCHLD, because os.Process.Wait would hold a thread, and each
// thread slows every wake.
func (c *child) wait() (status syscall.WaitStatus) {
	exits := make(chan os.Signal, 1)
	signal.Notify(exits, syscall.SIGCHLD)
	defer signal.Stop(exits)
	for ; ; <-exits {
		c.mu.Lock()
		// This cannot fail, since the child is ours and the call does not block.
		pid, _ := syscall.Wait4(c.pid, &status, syscall.WNOHANG, nil)
		c.reaped = pid == c.pid
		c.mu.Unlock()
		if pid == c.pid {
			return status
		}
	}
}

// signal signals the whole process group, as a terminal does, so that a shell's children get the signal too.
// SIGKILL goes to its whole family: see kill.go.
func (c *child) signal(sig syscall.Signal) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reaped {
		return protocol.Errorf(protocol.NotFound, "process %d has ended", c.pid)
	}
	if c.sent != syscall.SIGKILL {
		c.sent = sig
		if sig == syscall.SIGKILL {
			close(c.killed)
		}
	}
	if sig == syscall.SIGKILL {
		return c.killFamily()
	}
	c.signaled = c.family().findMore()
	return syscall.Kill(-c.pid, sig)
}

// RunCommand runs a template's own command as user, which is UID:GID or empty, and returns a status to exit with.
func RunCommand(user string, argv []string) (int, error) {
	acc := newAccount(userOf(cmp.Or(user, "0:0")))
	acc.onlyGroup = strings.HasSuffix(user, protocol.OnlyGroup)
	acc.isTemplates = true
	dir := "."
	if owner, found := ownerOfStart(argv); found && owner.uid != acc.uid {
		acc, dir = owner, "/" // The template's folder may be closed to that user, and a start command names its own.
	}
	files := []*os.File{os.Stdin, os.Stdout, os.Stderr}
	for _, f := range files[1:] {
		_ = f.Chown(acc.uid, acc.gid) // This only lets the command open /dev/stdout and /dev/stderr.
	}
	c, err := spawn(acc, argv, environmentOf(acc), dir, files, false)
	if err != nil {
		return 0, err
	}
	status := c.wait()
	if status.Signaled() {
		return 128 + int(status.Signal()), nil
	}
	return status.ExitStatus(), nil
}

// ownerOfStart returns the user that a start command was set for, if argv runs one. It stays that user's in the templates that
// are built from its own. A start file that everybody may read, as the interpreter's, is for any user.
func ownerOfStart(argv []string) (_ account, found bool) {
	var file unix.Stat_t
	if !slices.Equal(argv, []string{protocol.Program, "start"}) || unix.Stat(protocol.StartFile, &file) != nil || file.Mode&unix.S_IROTH != 0 {
		return account{}, false
	}
	return newAccount(userOf(fmt.Sprintf("%d:%d", file.Uid, file.Gid))), true
}

// openTerminal returns both ends of a new pseudo-terminal. Our end is non-blocking, so its reads can have a deadline.
func openTerminal(size protocol.Size) (ours, theirs *os.File, err error) {
	if ours, err = os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK, 0); err != nil {
		return nil, nil, err
	}
	var number uint32
	err = control(ours, func(fd int) (err error) {
		if number, err = unix.IoctlGetUint32(fd, unix.TIOCGPTN); err != nil {
			return err
		}
		return unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0)
	})
	if err == nil {
		err = setSize(ours, size)
	}
	if err == nil {
		theirs, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	}
	if err != nil {
		ours.Close()
		return nil, nil, fmt.Errorf("open a terminal: %w", err)
	}
	return ours, theirs, nil
}

func setSize(terminal *os.File, size protocol.Size) error {
	return control(terminal, func(fd int) error {
		return unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &unix.Winsize{Col: size.Cols, Row: size.Rows})
	})
}

// control lends f's descriptor, and unlike Fd leaves it non-blocking.
func control(f *os.File, use func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return cmp.Or(closed, err)
}
