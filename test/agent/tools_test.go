package agent

import (
	"bytes"
	"debug/elf"
	"encoding/base64"
	"encoding/binary"
	"io"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestBaseHasTheToolsForADaysWork(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for script, want := range map[string]string{
		`hash ssh unzip wget jq rg vi nano rsync g++ npm; locale charmap`:                     "UTF-8",
		`echo 'int main() { return 7; }' >seven.c; make -s seven; ./seven; echo $?`:           "7",
		`test -w /usr/local/bin && python -m pip cache dir 2>&1 | grep -o disabled`:           "disabled",
		`node -p 'parseInt(process.versions.node) >= (fs.existsSync("/opt/node") ? 24 : 18)'`: "true",
		`vmstat | awk 'NR == 3 { print ($4 > 1000000) }'`:                                     "1",
	} {
		rig.Equal(t, script, b.sh(script), want)
	}
}

// crasher has a second thread, and makes a text that is only in its heap.
const crasher = `#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
void *idle(void *unused) { pause(); }
int main() { pthread_t t; pthread_create(&t, 0, idle, 0); sprintf(malloc(99), "left %d", 1234); *(volatile int *)0 = 0; }`

func TestACrashLeavesACoreFileOnlyIfTheLimitAllows(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh("gcc -x c -o crash - <<<'" + crasher + "' && ! ./crash && test ! -e core")
	b.sh("ulimit -c unlimited; bash -c './crash; :' 2>&1 | grep 'core dumped'")
	core, err := base64.StdEncoding.DecodeString(b.sh("base64 core"))
	rig.Check(t, err)
	file, err := elf.NewFile(bytes.NewReader(core))
	rig.Check(t, err)
	notes, err := io.ReadAll(file.Progs[0].Open())
	rig.Check(t, err)
	rig.Equal(t, "the threads", bytes.Count(notes, []byte("\x01\x00\x00\x00CORE")), 2)
	rig.Equal(t, "the heap is there", bytes.Contains(core, []byte("left 1234")), true)
	const firstThreadsRIP = 20 + 112 + 16*8
	at := binary.LittleEndian.Uint64(notes[firstThreadsRIP:])
	for _, segment := range file.Progs {
		if segment.Flags&elf.PF_X != 0 { // The program's own code is mapped lowest.
			rig.Equal(t, "the first thread is in the program's own code", at-segment.Vaddr < segment.Memsz, true)
			return
		}
	}
	t.Error("the core has no code")
}
