package node

import (
	"slices"
	"strings"
)

// Calls of the guest agent are concurrent, with two exceptions. Both cost little, since the agent begins each response at once.
//
//   - A pause, a fork and a drain wait until each call has begun its response. A client cannot tell what became of one that is cut earlier.
//   - A call that carries a process's input is sent only when the one before it has begun its response, and so has been queued.
//     Otherwise keys that were typed during a wake could reach the process in any order.

// agentPort is the guest agent's. A template that has no command of its own names it as its port.
const agentPort = 49983

// inputPaths begin the targets of the calls that carry input, or end it.
var inputPaths = []string{"/agent.Input/", "/process.Process/SendInput", "/process.Process/StreamInput", "/process.Process/CloseStdin"}

func hasPath(target string, paths ...string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(target, path) })
}

func (x *exchange) carriesInput() bool {
	return x.port == agentPort && hasPath(x.Target, inputPaths...)
}

// followsCommand reports whether a call begins nothing, but belongs to a command that has begun.
func followsCommand(port int, target string) bool {
	return port == agentPort &&
		(hasPath(target, inputPaths...) || hasPath(target, "/agent.Stream/", "/process.Process/SendSignal", "/process.Process/Update"))
}

// mayBeLongPollLocked reports whether the request has not begun its response, and is not waited for without end.
func (x *exchange) mayBeLongPollLocked() bool {
	return x.concurrent && x.began.IsZero() && x.port != agentPort
}
