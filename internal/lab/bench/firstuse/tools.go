package firstuse

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Ratio compares one tool's median times, in milliseconds.
type Ratio struct {
	What   string  `json:"what"`
	Native float64 `json:"native_ms"`
	Actor  float64 `json:"actor_ms"`
}

// setUp makes a repository of %d files of 1 to 7 KiB, 15 to a folder, and a tar of them.
// The pause lets git trust its index, which it does not for files that are as new as that is.
const setUp = `set -e; mkdir /tmp/repo; cd /tmp/repo
python3 -c '
import os
for i in range(%d):
    folder = f"d{i // 1500}/d{i // 15 %% 100}"
    os.makedirs(folder, exist_ok=True)
    with open(f"{folder}/f{i}.c", "w") as f:
        f.write(f"int value_{i:08} = 0; /* padding */\n" * (30 + i %% 7 * 28))'
tar cf ../repo.tar .; sleep 2
git init -q; git add .; git -c user.name=bench -c user.email=bench@localhost -c gc.auto=0 commit -qm all; git status >/dev/null`

// timed prints the microseconds that a command takes, by the clock of where it runs.
const timed = `set -e; cd /tmp; %s; began=${EPOCHREALTIME/./}; %s >/dev/null; echo $((${EPOCHREALTIME/./} - began))`

// tools are the commands that are compared. Each is timed so many times, after its untimed command before.
var tools = []struct {
	what, before, command string
	times                 int
}{
	{"git status", "cd repo", "git status", 7},
	{"tar x", "cd $(mktemp -d)", "tar xf ../repo.tar", 3},
	{"node -e 0", ":", "node -e 0", 15},
}

// Tools runs each tool in turn in an actor and natively: in a chroot of the same files on this machine, which takes root.
func (b Bench) Tools(ctx context.Context) (ratios []Ratio, err error) {
	b.Say(fmt.Sprintf("Making a repository of %d files, here and in an actor", b.Files))
	root, err := os.MkdirTemp("", "torpor-native-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(root)
	if err := unpack(ctx, b.Rootfs, root); err != nil {
		return nil, err
	}
	a, err := b.newActor(ctx)
	if err != nil {
		return nil, err
	}
	defer b.delete(ctx, a)
	a.User = "root"
	sides := [2]func(string) (string, error){
		func(script string) (string, error) { return native(ctx, root, script) },
		func(script string) (string, error) { return shell(ctx, a, script) },
	}
	for _, run := range sides {
		if _, err := run(fmt.Sprintf(setUp, b.Files)); err != nil {
			return nil, err
		}
	}
	for _, tool := range tools {
		b.Say("Timing " + tool.what)
		var ms [2][]float64
		for i := range 2 * tool.times {
			out, err := sides[i%2](fmt.Sprintf(timed, tool.before, tool.command))
			if err != nil {
				return nil, err
			}
			micros, err := strconv.ParseFloat(out, 64)
			if err != nil {
				return nil, err
			}
			ms[i%2] = append(ms[i%2], micros/1000)
		}
		slices.Sort(ms[0])
		slices.Sort(ms[1])
		ratios = append(ratios, Ratio{tool.what, ms[0][tool.times/2], ms[1][tool.times/2]})
	}
	return ratios, nil
}

func unpack(ctx context.Context, archive, root string) error {
	files, _, err := rootfs.Open(ctx, rootfs.Source{Path: archive})
	if err != nil {
		return err
	}
	defer files.Close()
	tar := exec.CommandContext(ctx, "tar", "xf", "-", "-C", root)
	tar.Stdin = files
	if out, err := tar.CombinedOutput(); err != nil {
		return fmt.Errorf("unpack %s, which takes root: %w: %.500s", archive, err, out)
	}
	return nil
}

// native runs a script in a chroot on this machine, and returns what it prints.
func native(ctx context.Context, root, script string) (string, error) {
	cmd := exec.CommandContext(ctx, "/bin/bash", "-l", "-c", script)
	cmd.Dir = "/"
	// The chroot has no /proc, from which the loader would learn where Node is, and so where its libraries are.
	cmd.Env = []string{"HOME=/root", "LANG=C.UTF-8", "LD_ORIGIN_PATH=/opt/node/bin"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Chroot: root}
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("run natively: %w: %s", err, out)
	}
	return strings.TrimSpace(string(out)), nil
}
