package firstuse

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Ratio compares one tool's median times, in milliseconds.
type Ratio struct {
	What   string  `json:"what"`
	Native float64 `json:"native_ms"`
	Actor  float64 `json:"actor_ms"`
	// NativeCPU and ActorCPU are how long the benchmark's cores were busy during a run, on average. That includes the start
	// of its shell, and whatever else ran there. ActorCPU means something only if the cluster runs on those cores.
	NativeCPU float64 `json:"native_cpu_ms"`
	ActorCPU  float64 `json:"actor_cpu_ms"`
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

// These three scripts run in turn. The first leaves the folder that it ends in for the others.
// The second prints the microseconds that its command takes, by the clock of where it runs.
const (
	prepared = `set -e; cd /tmp; %s; pwd >/tmp/folder`
	timed    = `set -e; cd "$(</tmp/folder)"; began=${EPOCHREALTIME/./}; (%s) >/tmp/printed; echo $((${EPOCHREALTIME/./} - began))`
	checked  = `set -e; cd "$(</tmp/folder)"; %s`
)

// tool is a command that is compared. It is timed so many times, after its untimed command before.
type tool struct {
	what, before, command string
	// The command check, which is untimed too, must then print want. It finds the command's output in /tmp/printed.
	check, want string
	times       int
}

// tools returns those that the template base has, for a repository of so many files.
func tools(files int) []tool {
	const lines = "wc -l </tmp/printed"
	return []tool{
		{"git status", "cd repo", "git status", "tail -n 1 /tmp/printed", "nothing to commit, working tree clean", 7},
		{"tar x", "cd $(mktemp -d)", "tar xf ../repo.tar", "find . -type f | wc -l", fmt.Sprint(files), 3},
		{"rg", "cd repo", "rg -c padding .", lines, fmt.Sprint(files), 7},
		{"300 process starts", ":", "for i in {1..300}; do /bin/true && echo; done", lines, "300", 3},
		{"node -e 0", ":", "node -e 0", lines, "0", 15},
		{"cp -r", "cd $(mktemp -d)", "cp -r ../repo/d0 .", "find . -type f | wc -l", fmt.Sprint(min(files, 1500)), 5},
		{"git clone", "rm -rf clone", "git clone -q repo clone", "find clone -name '*.c' | wc -l", fmt.Sprint(files), 3},
		{"du", "cd repo", "du -a d*", "grep -c '[.]c$' /tmp/printed", fmt.Sprint(files), 7},
		{
			"python compileall", "cd $(mktemp -d); mkdir src; cp /usr/lib/python3*/asyncio/*.py src", "python3 -m compileall -q src",
			"echo $(($(ls src/*.py | wc -l) - $(ls src/__pycache__ | wc -l)))", "0", 5,
		},
	}
}

// projectTools are those that need the files of `make tools-rootfs`.
var projectTools = []tool{
	{
		"npm ci", "cd /work/app; rm -rf node_modules", "npm ci --offline --cache /work/cache --ignore-scripts --no-audit --no-fund",
		"node -p 'require(`zod`).string().parse(`installed`)'", "installed", 3,
	},
	{
		"vitest, 20 files", "cd /work/app", "node_modules/.bin/vitest run --maxWorkers 3 --no-color tests",
		"grep -o 'Tests  20 passed' /tmp/printed", "Tests  20 passed", 3,
	},
	{"java Hello.java", "cd /work", "java Hello.java", "cat /tmp/printed", "hello", 3},
}

// time runs the tool once, and checks it. It returns its milliseconds, and those for which this process's cores were busy.
func (t tool) time(run func(script string) (string, error)) (ms, cpu float64, err error) {
	if _, err := run(fmt.Sprintf(prepared, t.before)); err != nil {
		return 0, 0, err
	}
	busy := bench.BusySeconds()
	took, err := run(fmt.Sprintf(timed, t.command))
	if err != nil {
		return 0, 0, err
	}
	cpu = 1000 * (bench.BusySeconds() - busy)
	got, err := run(fmt.Sprintf(checked, t.check))
	if err != nil {
		return 0, 0, err
	}
	if got != t.want {
		return 0, 0, fmt.Errorf("after %s, `%s` printed %q, want %q", t.what, t.check, got, t.want)
	}
	micros, err := strconv.ParseFloat(took, 64)
	return micros / 1000, cpu, err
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
	all := tools(b.Files)
	if b.Projects {
		all = append(all, projectTools...)
	}
	for _, tool := range all {
		b.Say("Timing " + tool.what)
		var ms [2][]float64
		var cpu [2]float64
		for i := range 2 * tool.times {
			took, busy, err := tool.time(sides[i%2])
			if err != nil {
				return nil, err
			}
			ms[i%2] = append(ms[i%2], took)
			cpu[i%2] += busy / float64(tool.times)
		}
		slices.Sort(ms[0])
		slices.Sort(ms[1])
		ratios = append(ratios, Ratio{tool.what, ms[0][tool.times/2], ms[1][tool.times/2], cpu[0], cpu[1]})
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
	// Node and Java learn from /proc where their libraries are. Its mount ends with the script.
	cmd := exec.CommandContext(ctx, "unshare", "--root", root, "--mount-proc", "/bin/bash", "-l", "-c", script)
	cmd.Env = []string{"HOME=/root", "LANG=C.UTF-8"}
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("run natively: %w: %s", err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}
