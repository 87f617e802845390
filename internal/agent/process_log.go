package agent

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// The actor's log tells of each process that E2B's API has started, as `e2b sandbox logs` expects.

func (p *process) logStart() {
	p.log("began: %.200q", p.Config.Cmd+" "+strings.Join(p.Config.Args, " "))
}

func (p *process) log(format string, args ...any) {
	if p.logged {
		message := fmt.Sprintf("process %d ", p.PID) + fmt.Sprintf(format, args...)
		_, _ = os.Stdout.WriteString(protocol.LogLine(time.Now(), message)) // No command fails for want of a log.
	}
}
