package agent

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestACommandThatLeaksIsKilledAlone(t *testing.T) {
	t.Parallel()
	name := rig.NewName("cramped")
	succeeds(t, "template", "create", name, "--rootfs", rig.Rootfs, "--agent", "--memory", "256MiB")
	b := boxOf(t, name)
	b.sh(`truncate -s 1G /tmp/huge`)
	shell := b.start(agent.Command{Config: bash(`read word; echo "still here, $word"`), Stdin: true})

	leaks := []struct{ process, script string }{
		{"python3", `python3 -c 'kept = []` + "\n" + `while True: kept.append("x" * 10000 + str(len(kept)))'`},
		{"python3", `python3 -c 'open("/tmp/huge", "rb").read()'`},
		{"node", `node -e 'for (const kept = [];;) kept.push(Buffer.alloc(1 << 20, 1))'`},
		{"node", `node --max-old-space-size=4096 -e 'for (const kept = [];;) kept.push(new Array(10000).fill(kept.length))'`},
		{"tail", `tail /dev/zero`},
	}
	for _, leak := range leaks {
		rig.Equal(t, leak.script, b.sh(`exec 2>/dev/null; `+leak.script+`; echo $?`), "137")
		logs := succeeds(t, "actor", "logs", b.Actor)
		if last := logs[strings.LastIndex(logs, "\n")+1:]; !strings.Contains(last, "Out of memory") || !strings.Contains(last, leak.process) {
			t.Errorf("after %s, the actor's output is %q", leak.script, logs)
		}
		b.move()
	}
	_, status := outcome(t, torpor(t, "actor", "exec", b.Actor, "--", "tail", "/dev/zero"))
	rig.Equal(t, "the status of `torpor actor exec`", status, 137)
	rig.Equal(t, "a full /dev/shm", b.sh(`cat /dev/zero 2>&1 >/dev/shm/full; du -m /dev/shm/full`),
		"cat: write error: No space left on device\n128\t/dev/shm/full")

	var out strings.Builder
	_, err := io.WriteString(shell, "friend\n")
	rig.Check(t, err)
	_, err = shell.Wait(&out, io.Discard)
	rig.Check(t, err)
	rig.Equal(t, "the shell beside them", out.String(), "still here, friend\n")
	rig.Equal(t, "rollbacks", b.status().Rollbacks, 0)
}

func TestTheAgentOutlivesManySmallProcesses(t *testing.T) {
	t.Parallel()
	name := rig.NewName("cramped")
	succeeds(t, "template", "create", name, "--rootfs", rig.Rootfs, "--agent", "--memory", "64MiB")
	b := boxOf(t, name)
	rig.Equal(t, "a command's score", b.sh(`cat /proc/self/oom_score_adj`), "0")
	rig.Check(t, b.WriteFile(b.ctx, "/tmp/large", bytes.NewReader(make([]byte, 32<<20)))) // This makes the guest agent grow.
	// Each dd holds 1 MiB, and waits for a reader. `wait -n` returns when one has been killed.
	b.sh(`mkfifo /tmp/full; exec 3<>/tmp/full
		for i in $(seq 100); do dd if=/dev/zero bs=1M >/tmp/full 2>/dev/null & done
		wait -n; kill $(jobs -p) 2>/dev/null; true`)
	if logs := succeeds(t, "actor", "logs", b.Actor); !strings.Contains(logs, "(dd)") {
		t.Errorf("the actor's output is %q", logs)
	}
	rig.Equal(t, "rollbacks", b.status().Rollbacks, 0)
}
