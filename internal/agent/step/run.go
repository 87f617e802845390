package step

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// Run is a command. Whatever it leaves running is killed when it ends, so that a step's result is only its files.
type Run struct {
	// Args is the program and its arguments. If it is empty, Script is the text of the program.
	Args   []string `json:",omitzero"`
	Script string   `json:",omitzero"`
	// Env has all of its variables, as KEY=VALUE, but for HOME, which is the user's unless it is given.
	Env []string
	Dir string
	// Mounts has one that is inside another after that.
	Mounts []Mount `json:",omitzero"`
}

// scriptFile is where a Script is while it runs.
const scriptFile = protocol.Program + "-script"

func (r *Run) do(who identity) error {
	var mounts mounting
	for i, mount := range r.Mounts {
		if err := mounts.add(mount, MountFolder(i)); err != nil {
			return fmt.Errorf("mount %s: %w", mount.Target, err)
		}
	}
	r.Env = append(r.Env, mounts.env...)
	if err := r.execute(who); err != nil {
		return err // The files of a step that has failed are not used.
	}
	return mounts.end()
}

func (r *Run) execute(who identity) error {
	dir, err := expandHome(cmp.Or(r.Dir, "/"), who.home)
	if err != nil {
		return err
	}
	if err := makeFolders(dir, nil); err != nil {
		return err
	}
	args := r.Args
	if len(args) == 0 {
		if err := os.WriteFile(scriptFile, []byte(r.Script), 0o755); err != nil {
			return err
		}
		defer os.Remove(scriptFile)
		args = []string{scriptFile}
	}
	// The program is looked for as the command itself would: in its PATH, and from its folder.
	if err := os.Chdir(dir); err != nil {
		return err
	}
	for _, pair := range r.Env {
		if path, ok := strings.CutPrefix(pair, "PATH="); ok {
			os.Setenv("PATH", path)
		}
	}
	cmd := exec.Command(args[0], args[1:]...)
	if errors.Is(cmd.Err, exec.ErrDot) {
		cmd.Err = nil
	}
	cmd.Env = slices.Concat([]string{"HOME=" + who.home}, r.Env)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	_ = os.Stderr.Chown(who.runner.UID, who.runner.GID) // This only lets the command open /dev/stdout and /dev/stderr.
	credential := &syscall.Credential{Uid: uint32(who.runner.UID), Gid: uint32(who.runner.GID), Groups: who.groups}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Credential: credential}
	root, err := readOnlyView(r.Mounts)
	if err != nil {
		return fmt.Errorf("make a mount read-only: %w", err)
	}
	cmd.SysProcAttr.Chroot = root
	cmd.Dir = dir
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("cannot start %q: %w", args[0], cmp.Or(errors.Unwrap(err), err))
	}
	err = cmd.Wait()
	if status := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signal() == syscall.SIGKILL || status.ExitStatus() == 137 {
		err = fmt.Errorf("%w, which may mean that it needs more memory than the template has", err)
	}
	return cmp.Or(err, endOthers())
}

// endOthers kills every process but this one and the guest agent, and waits until they are gone.
func endOthers() error {
	const limit = 30 * time.Second // It only catches a hang.
	for began := time.Now(); syscall.Kill(-1, syscall.SIGKILL) == nil; time.Sleep(time.Millisecond) {
		if time.Since(began) > limit {
			return errors.New("a process that the command left behind does not end")
		}
	}
	return nil
}
