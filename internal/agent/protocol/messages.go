package protocol

import "time"

// Config says what a process runs.
type Config struct {
	Cmd  string            `json:"cmd"`
	Args []string          `json:"args,omitempty"`
	Envs map[string]string `json:"envs,omitempty"`
	Cwd  string            `json:"cwd,omitempty"`
}

// Size is the size of a terminal, in characters.
type Size struct {
	Cols uint16 `json:"cols"`
	Rows uint16 `json:"rows"`
}

// PTY asks for a terminal.
type PTY struct {
	Size Size `json:"size"`
}

// Start asks for a process.
type Start struct {
	Process Config `json:"process"`
	PTY     *PTY   `json:"pty,omitempty"`
	Tag     string `json:"tag,omitempty"`
	// Stdin says whether the process takes input. It does if the field is absent.
	Stdin *bool `json:"stdin,omitempty"`
	// Input, if there is any, is all of that input. An older agent ignores it.
	Input []byte `json:"input,omitempty"`
	// WaitOutput puts the process's end off until the jobs that it leaves have closed its output.
	WaitOutput bool `json:"waitOutput,omitempty"`
	// Job has the actor held awake until the process ends, whether or not anybody follows it. An older agent ignores it.
	Job bool `json:"job,omitempty"`
	// Tied has the process killed once no client can follow its stream any more. An older agent ignores it.
	Tied bool `json:"tied,omitempty"`
	// KeepAwakeMs has the actor held awake for this long, whether or not anybody follows the process.
	KeepAwakeMs uint32 `json:"keepAwakeMs,omitempty"`
}

// Selector picks a process by either field.
type Selector struct {
	PID int    `json:"pid,omitempty"`
	Tag string `json:"tag,omitempty"`
}

// Matches reports whether the selector picks a process.
func (s Selector) Matches(pid int, tag string) bool {
	return pid == s.PID || s.Tag != "" && tag == s.Tag
}

// ReadOutput asks for the output that is kept of a process.
type ReadOutput struct {
	Process Selector `json:"process"`
	// Follow also asks for all that is yet to come.
	Follow bool `json:"follow,omitempty"`
}

// Started begins the stream of a process.
type Started struct {
	PID int `json:"pid"`
	// Dropped counts the bytes of earlier output that the stream should begin with, and that were not kept.
	Dropped int64 `json:"dropped,omitempty"`
}

// Control is any request about a process that runs.
type Control struct {
	Process Selector `json:"process"`
	Input   Data     `json:"input,omitzero"`
	// Signal is a number, or a name such as SIGNAL_SIGTERM.
	Signal any  `json:"signal,omitempty"`
	PTY    *PTY `json:"pty,omitempty"`
}

// Data is input or output. One field is set.
type Data struct {
	Stdin  []byte `json:"stdin,omitempty"`
	Stdout []byte `json:"stdout,omitempty"`
	Stderr []byte `json:"stderr,omitempty"`
	PTY    []byte `json:"pty,omitempty"`
}

// Process describes a process that is running.
type Process struct {
	PID    int    `json:"pid"`
	Tag    string `json:"tag,omitempty"`
	Config Config `json:"config"`
}

// End says how a process ended.
type End struct {
	// ExitCode is -1 after a signal.
	ExitCode int    `json:"exitCode"`
	Exited   bool   `json:"exited"`
	Signal   int    `json:"signal,omitempty"`
	Status   string `json:"status"`
	Error    string `json:"error,omitempty"`
	// OutputOpen says that a child of the process still has its output open. What that writes from now on is kept for a later client.
	OutputOpen bool `json:"outputOpen,omitempty"`
	// TimedOut says that the process was killed at its timeout. The stream that started it gets DeadlineExceeded instead.
	TimedOut bool `json:"timedOut,omitempty"`
}

// Event is a step in a process's life. One field is set, or none in a keepalive.
type Event struct {
	Start *Started `json:"start,omitempty"`
	Data  *Data    `json:"data,omitempty"`
	End   *End     `json:"end,omitempty"`
}

// Message is one message of a stream. Seq numbers it, from 1, if the stream has a name.
type Message struct {
	Seq   uint64 `json:"seq,omitempty"`
	Event Event  `json:"event,omitzero"`
	// Start is set in the first message of a watch.
	Start      *struct{} `json:"start,omitempty"`
	Filesystem *Change   `json:"filesystem,omitempty"`
}

// Resume asks for a named stream's messages from After + 1 on. In a Release, After says which ones the client has read.
type Resume struct {
	Stream string `json:"stream"`
	After  uint64 `json:"after"`
	// Kill has a Release kill the process that the stream has started, or keep it from starting. An older agent ignores it.
	Kill bool `json:"kill,omitempty"`
}

// Files is any request about files.
type Files struct {
	Path         string `json:"path,omitempty"`
	Source       string `json:"source,omitempty"`
	Destination  string `json:"destination,omitempty"`
	Depth        int    `json:"depth,omitempty"`
	Recursive    bool   `json:"recursive,omitempty"`
	IncludeEntry bool   `json:"includeEntry,omitempty"`
	WatcherID    string `json:"watcherId,omitempty"`
}

// The types of entry. A device, a FIFO or a socket has none.
const (
	TypeFile    = "FILE_TYPE_FILE"
	TypeFolder  = "FILE_TYPE_DIRECTORY"
	TypeSymlink = "FILE_TYPE_SYMLINK"
)

// Entry describes a file.
type Entry struct {
	Name          string            `json:"name"`
	Type          string            `json:"type,omitempty"`
	Path          string            `json:"path"`
	Size          int64             `json:"size,string"`
	Mode          uint32            `json:"mode"`
	Permissions   string            `json:"permissions"`
	Owner         string            `json:"owner"`
	Group         string            `json:"group"`
	Modified      time.Time         `json:"modifiedTime,omitzero"`
	SymlinkTarget string            `json:"symlinkTarget,omitempty"`
	Metadata      map[string]string `json:"metadata,omitempty"`

	IsSymlink bool `json:"isSymlink,omitempty"`
	// SymlinkTargetType is set if the symlink leads to a file or a folder.
	SymlinkTargetType string `json:"symlinkTargetType,omitempty"`
}

// The types of change. A rename is Renamed for the old name, and Created for the new.
const (
	Created  = "EVENT_TYPE_CREATE"
	Written  = "EVENT_TYPE_WRITE"
	Removed  = "EVENT_TYPE_REMOVE"
	Renamed  = "EVENT_TYPE_RENAME"
	Chmodded = "EVENT_TYPE_CHMOD"
)

// Change is something that a watch saw.
type Change struct {
	// Name is relative to the watched folder.
	Name  string `json:"name"`
	Type  string `json:"type"`
	Entry *Entry `json:"entry,omitempty"`
}

// Init sets the defaults of later calls.
type Init struct {
	Envs    map[string]string `json:"envVars,omitempty"`
	User    string            `json:"defaultUser,omitempty"`
	Workdir string            `json:"defaultWorkdir,omitempty"`
}

// KeptDefaults is what DefaultsFile holds.
type KeptDefaults struct {
	Init
	// OnlyTold is unset in the file of an earlier agent, which wrote its template's working folder as if /init had named that.
	OnlyTold bool `json:"onlyTold,omitempty"`
}

// Stated is a variable of the agent's own. It lists PWD and HOME if the template has given them the values that they have by default.
const Stated = "TORPOR_STATED"
