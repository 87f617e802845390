package agent

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
)

func TestACommandThatLeaksIsKilledAlone(t *testing.T) {
	t.Parallel()
	name := fmt.Sprint("cramped-", names.Add(1))
	succeeds(t, "template", "create", name, "--rootfs", "../../build/rootfs.tar", "--agent", "--memory", "256MiB")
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
		equal(t, leak.script, b.sh(`exec 2>/dev/null; `+leak.script+`; echo $?`), "137")
		logs := succeeds(t, "actor", "logs", b.Actor)
		if last := logs[strings.LastIndex(logs, "\n")+1:]; !strings.Contains(last, "Out of memory") || !strings.Contains(last, leak.process) {
			t.Errorf("after %s, the actor's output is %q", leak.script, logs)
		}
		b.move()
	}
	_, status := outcome(t, torpor(t, "actor", "exec", b.Actor, "--", "tail", "/dev/zero"))
	equal(t, "the status of `torpor actor exec`", status, 137)
	equal(t, "a full /dev/shm", b.sh(`cat /dev/zero 2>&1 >/dev/shm/full; du -m /dev/shm/full`),
		"cat: write error: No space left on device\n128\t/dev/shm/full")

	var out strings.Builder
	_, err := io.WriteString(shell, "friend\n")
	check(t, err)
	_, err = shell.Wait(&out, io.Discard)
	check(t, err)
	equal(t, "the shell beside them", out.String(), "still here, friend\n")
	equal(t, "rollbacks", b.status().Rollbacks, 0)
}
