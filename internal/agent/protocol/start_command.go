package protocol

const (
	// StartFile holds a template's StartCommand, as JSON.
	StartFile = Program + "-start.json"
	// ReadyPort accepts connections once that is ready.
	ReadyPort = Port - 1
)

// StartCommand is the start command of a template for E2B's SDK. Unlike a template's own command, it may end, and need not listen.
type StartCommand struct {
	// Command is run once. Ready is run until it succeeds. Either may be empty.
	Command, Ready []string
	Env            []string
	Dir            string
}
