package agent

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestExec(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for _, c := range []struct {
		args   []string
		output string
		status int
	}{
		{[]string{"--", "sh", "-c", "cat; exit 3"}, "typed", 3},
		{[]string{"-u", "root", "-w", "/tmp", "-e", "A=b", "--", "sh", "-c", "echo $USER $PWD $A >&2"}, "root /tmp b", 0},
		{[]string{"-t", "--", "sh", "-c", "stty size"}, "24 80", 0},
		{[]string{"--", "sh", "-c", "kill $$"}, "", 143},
		{[]string{"--", "no-such-program"}, "command not found", 127},
		{[]string{"-w", "/gone", "--", "true"}, "does not exist", 125},
		{[]string{"--timeout", "100ms", "--", "sleep", "1000"}, "timeout", 125},
	} {
		cmd := torpor(t, append([]string{"actor", "exec", b.Actor}, c.args...)...)
		cmd.Stdin = strings.NewReader("typed")
		if out, status := outcome(t, cmd); !strings.Contains(out, c.output) || status != c.status {
			t.Errorf("%q: got %q and the status %d, want %q and %d", c.args, out, status, c.output, c.status)
		}
	}
	pid := succeeds(t, "actor", "exec", b.Actor, "-d", "--", "sleep", "1000")
	rig.Equal(t, "a detached command", b.sh("ps -o comm= "+pid), "sleep")

	t.Log("Ctrl-C is passed on after a move, and a second one kills")
	var out screen
	cmd := torpor(t, "actor", "exec", b.Actor, "--", "bash", "-c", `trap 'echo caught' INT; echo began; while :; do sleep 0.1; done`)
	cmd.Stdout = &out
	rig.Check(t, cmd.Start())
	out.await(t, "began")
	b.move()
	rig.Check(t, cmd.Process.Signal(syscall.SIGINT))
	out.await(t, "caught")
	time.Sleep(100 * time.Millisecond) // Within 50 ms, the same signal counts as the first one.
	rig.Check(t, cmd.Process.Signal(syscall.SIGINT))
	_ = cmd.Wait()
	rig.Equal(t, "the status", cmd.ProcessState.ExitCode(), 137)

	t.Log("a command ends when nobody reads it any more")
	cmd = torpor(t, "actor", "exec", b.Actor, "--", "yes")
	pipe, err := cmd.StdoutPipe()
	rig.Check(t, err)
	rig.Check(t, cmd.Start())
	_, err = pipe.Read(make([]byte, 1))
	rig.Check(t, err)
	pipe.Close()
	_ = cmd.Wait()
	rig.Equal(t, "the status", cmd.ProcessState.ExitCode(), 141)
	b.sh(`while pgrep -x yes; do sleep 0.05; done`)
}

func TestShellOnARealTerminal(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	cmd := torpor(t, "actor", "shell", b.Actor)
	terminal, err := pty.StartWithSize(cmd, &pty.Winsize{Rows: 30, Cols: 100})
	rig.Check(t, err)
	defer terminal.Close()
	var out screen
	go io.Copy(&out, terminal)
	cooked := func() bool {
		modes, err := unix.IoctlGetTermios(int(terminal.Fd()), unix.TCGETS)
		rig.Check(t, err)
		return modes.Lflag&unix.ICANON != 0
	}
	// What is awaited is never in what is typed, which is echoed.
	say := func(keys, want string) {
		t.Helper()
		io.WriteString(terminal, keys)
		out.await(t, want)
	}
	say("", "user@")
	rig.Equal(t, "the terminal is cooked", cooked(), false)
	say("kept=4; stty size\r", "30 100")
	say("python3 -q\r", ">>> ")
	say("x = 6; x * 11\r", "66")
	b.move()
	say("x * 111\r", "666")
	say("exit(print(x * 12))\r", "72")
	rig.Check(t, pty.Setsize(terminal, &pty.Winsize{Rows: 40, Cols: 120}))
	say("until [ $(stty size | tr -d ' ') = 40120 ]; do sleep 0.05; done; echo resized-$kept\r", "resized-4")
	say("sh -c 'echo sleeping-$0; exec sleep 1000' $kept\r", "sleeping-4")
	b.move()
	io.WriteString(terminal, "\x03")
	b.sh(`while pgrep -x sleep >/dev/null; do :; done`)
	say("echo status-$?\r", "status-130")
	io.WriteString(terminal, "exit $kept\r")
	_ = cmd.Wait()
	rig.Equal(t, "the status", cmd.ProcessState.ExitCode(), 4)
	rig.Equal(t, "the terminal is cooked again", cooked(), true)
}

// inventory describes the tree in the current folder.
const inventory = `find . -printf '%p %y %m %l\n' -type f -printf '%p %Ts\n' -exec sha256sum {} \; | LC_ALL=C sort`

func local(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.Command("bash", "-ec", script)
	cmd.Dir = dir
	out, status := outcome(t, cmd)
	rig.Equal(t, script+": "+out, status, 0)
	return out
}

func TestCopy(t *testing.T) {
	t.Parallel()
	b, dir := newBox(t), t.TempDir()
	local(t, dir, `umask 022; mkdir -p tree/{empty,sub} back; cd tree; echo a >'sub/a b'; touch -d 2020-02-02 sub/*
		install /bin/true run; ln -s /etc/passwd link; chmod 555 sub`)
	large := make([]byte, 12<<20)
	rand.Read(large)
	rig.Check(t, os.WriteFile(dir+"/tree/large", large, 0o600))
	want := local(t, dir+"/tree", inventory)

	rig.Check(t, b.CopyIn(b.ctx, dir+"/tree", "", &mover{box: b, every: 5 << 20}))
	rig.Equal(t, "the copy in the actor", b.sh("cd tree; "+inventory), want)
	rig.Equal(t, "its owner", b.sh("stat -c %U tree/large"), "user")
	rig.Check(t, b.CopyOut(b.ctx, "tree", dir+"/back", &mover{box: b, every: 5 << 20}))
	rig.Equal(t, "the copy back", local(t, dir+"/back/tree", inventory), want)

	succeeds(t, "actor", "cp", dir+"/tree/sub/a b", b.Actor+":~/named")
	succeeds(t, "actor", "cp", dir+"/tree/sub/.", b.Actor+":tree/empty")
	succeeds(t, "actor", "cp", b.Actor+":named", dir+"/tree/run")
	succeeds(t, "actor", "cp", b.Actor+":tree/empty", dir+"/fresh")
	rig.Equal(t, "single files", local(t, dir, `cat tree/run fresh/*`), "a\na")
	for want, args := range map[string][]string{
		"no such file":      {b.Actor + ":gone", dir},
		"permission denied": {dir + "/tree", b.Actor + ":/etc"},
		"ID:PATH":           {dir, dir},
	} {
		if out, status := outcome(t, torpor(t, append([]string{"actor", "cp"}, args...)...)); status != 1 || !strings.Contains(out, want) {
			t.Errorf("cp %q: got %q and the status %d, want %q", args, out, status, want)
		}
	}
}

func TestAHostileGuestCannotWriteOutsideACopy(t *testing.T) {
	t.Parallel()
	b, dir := newBox(t), t.TempDir()
	b.User = "root"
	b.sh(`cd /.torpor; mv agent real; printf '#!/bin/sh\ncat /evil.tar' >agent; chmod +x agent`)
	local(t, dir, `mkdir target; echo safe | tee victim >target/sibling`)
	const outside = `find . -path ./target/loot -prune -o -type f -printf '%p %m %n ' -exec cat {} \; -o -print | sort`
	before := local(t, dir, outside)
	top := tar.Header{Typeflag: tar.TypeDir, Name: "."}
	file := func(name string) tar.Header { return tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o6777} }
	link := func(kind byte, name, to string) tar.Header {
		return tar.Header{Typeflag: kind, Name: name, Linkname: to}
	}
	for _, entries := range [][]tar.Header{
		{top, file("../sibling")},
		{top, file(dir + "/victim")},
		{top, link(tar.TypeSymlink, "up", ".."), file("up/sibling")},
		{top, link(tar.TypeSymlink, "up", dir), {Typeflag: tar.TypeDir, Name: "up/made"}},
		{top, link(tar.TypeSymlink, "over", dir+"/victim"), file("over")},
		{top, link(tar.TypeLink, "hard", "../sibling"), file("hard")},
		{top, {Typeflag: tar.TypeChar, Name: "device"}, file("setuid")},
		{link(tar.TypeSymlink, ".", dir), file("victim")},
		{file("../victim"), file("sibling")},
	} {
		var evil bytes.Buffer
		w := tar.NewWriter(&evil)
		for _, h := range entries {
			rig.Check(t, w.WriteHeader(&h))
		}
		rig.Check(t, w.Close())
		rig.Check(t, b.WriteFile(b.ctx, "/evil.tar", &evil))
		outcome(t, torpor(t, "actor", "cp", b.Actor+":loot", dir+"/target"))
		rig.Equal(t, fmt.Sprint("what is outside, after ", entries), local(t, dir, outside), before)
		rig.Equal(t, "dangerous files", local(t, dir, `find target ! -type l \( -perm /6002 -o -type c \)`), "")
		rig.Check(t, os.RemoveAll(filepath.Join(dir, "target/loot")))
	}
}

func TestTheWorkspaceBenchmarkRuns(t *testing.T) {
	t.Parallel()
	out := succeeds(t, "bench", "first-use", "--at-once", "2", "--rounds", "1", "--files", "20")
	for _, row := range []string{"a first command", "from the store", "git status", "tar x", "rg", "process starts", "node -e 0"} {
		rig.Equal(t, "it reports "+row, strings.Contains(out, row), true)
	}
}
