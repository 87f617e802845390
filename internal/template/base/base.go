// Package base puts the guest agent into templates, and offers two ready-made templates that have it: base and the code interpreter.
//
// Each is made only when an actor first asks for it. journal/base.md says why.
package base

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Name is the name of the ready-made template.
const Name = "base"

// FilesName is the name of the archive, beside the torpor program, that has a ready-made template's files.
// The interpreter's has only those that base lacks.
func FilesName(template string) string { return template + ".tar.zst" }

// CheckSnapshotName lets only an admin give a snapshot a ready-made template's name, since that snapshot would be
// everybody's default.
func CheckSnapshotName(g token.Grant, name string) error {
	if slices.Contains(actor.ReadyNames, name) && !g.Admin() {
		return actor.Errorf(actor.Forbidden, "only an admin may make the template %s: pick another name", name)
	}
	return nil
}

// Files returns the path of the ready-made template's files. bin is the folder of the torpor program.
func Files(bin string) (string, error) { return archiveOf(bin, Name) }

func archiveOf(bin, name string) (string, error) {
	path := filepath.Join(bin, FilesName(name))
	if _, err := os.Stat(path); err != nil {
		return "", actor.Errorf(actor.NotFound,
			"this install has no files for the template %s: run `make base` as root, and copy bin/%s to it", name, FilesName(name))
	}
	return path, nil
}

// AgentProgram returns the path of the guest agent's program. bin is the folder of the torpor program.
func AgentProgram(bin string) (string, error) {
	path := filepath.Join(bin, "torpor-agent")
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("%w: it belongs beside the torpor program, where `make build` puts it", err)
	}
	return path, nil
}

// Agent returns the entry of rootfs.Source.Copies that adds the guest agent.
func Agent(bin string) (string, error) {
	path, err := AgentProgram(bin)
	return path + ":" + protocol.Program, err
}

// UserOf returns the user of a template's own command, which UnderAgent may have moved.
func UserOf(spec actor.Spec) string {
	if len(spec.Command) >= 3 && spec.Command[0] == protocol.Program {
		return spec.Command[2]
	}
	return spec.User
}

// UnderAgent makes the guest agent the first process. The agent runs as root, and starts spec's own command, if there
// is one, as spec's user.
func UnderAgent(spec actor.Spec) actor.Spec {
	spec.Command = append([]string{protocol.Program, "serve", spec.User}, spec.Command...)
	spec.User = ""
	spec.Groups = nil // The agent finds them in /etc/group.
	var stated []string
	if spec.Workdir == "/" {
		stated = append(stated, "PWD")
	}
	if slices.Contains(spec.Env, "HOME=/root") {
		stated = append(stated, "HOME")
	}
	if pair := protocol.Stated + "=" + strings.Join(stated, ","); stated != nil && !slices.Contains(spec.Env, pair) {
		isEarlier := func(other string) bool { return strings.HasPrefix(other, protocol.Stated+"=") }
		spec.Env = append(slices.DeleteFunc(slices.Clone(spec.Env), isEarlier), pair)
	}
	return spec
}

// Spec describes the ready-made template. It may reach the public internet, since a coding agent has to clone and
// install. It is warm: its one process is the guest agent, which holds nothing that two actors must not share.
func Spec() actor.Spec {
	return UnderAgent(actor.Spec{
		Port:        protocol.Port,
		Warm:        true,
		Memory:      2 << 30,
		Disk:        16 << 30,
		AllowEgress: []string{"*"},
		// The second variable has Node trust the system's authorities, and so the egress authority.
		Env: []string{"LANG=C.UTF-8", "NODE_USE_SYSTEM_CA=1"},
	})
}

// SpecOf describes the ready-made template of a name.
func SpecOf(name string) actor.Spec {
	if name == InterpreterName {
		return interpreterSpec()
	}
	return Spec()
}

// Maker makes a ready-made template when an actor first asks for it. A nil Maker has none.
type Maker struct {
	// Bin is the folder of the torpor program.
	Bin string
	// Build makes and publishes a template. Of two that build one name, the second gets actor.Conflict.
	Build func(ctx context.Context, name string, spec actor.Spec, tar io.Reader) (actor.Template, error)
	// Elsewhere, if it is set, does the work of Make in another process. Build and Run are then not needed.
	Elsewhere func(ctx context.Context, name string) error
	Log       *slog.Logger

	// requests hands a template's current build to each caller of Make. The first to receive it starts that build.
	requests map[string]chan *build
	once     sync.Once
}

// build is one attempt to make the template, which all the waiting callers share.
type build struct {
	bytesRead atomic.Int64
	done      chan struct{}
	// err is set before done is closed.
	err error
}

func (m *Maker) builds(name string) chan *build {
	m.once.Do(func() {
		m.requests = map[string]chan *build{}
		for _, name := range actor.ReadyNames {
			m.requests[name] = make(chan *build)
		}
	})
	return m.requests[name]
}

// Run makes a template whenever Make asks for it, until ctx ends.
func (m *Maker) Run(ctx context.Context) {
	var all sync.WaitGroup
	for _, name := range actor.ReadyNames {
		all.Go(func() { m.serve(ctx, name) })
	}
	all.Wait()
}

func (m *Maker) serve(ctx context.Context, name string) {
	for {
		b := &build{done: make(chan struct{})}
		select {
		case m.builds(name) <- b:
		case <-ctx.Done():
			return
		}
		go func() {
			defer close(b.done)
			b.err = m.makeTemplate(ctx, name, b)
		}()
		for running := true; running; {
			select {
			case m.builds(name) <- b:
			case <-b.done:
				running = false
			}
		}
	}
}

// Open returns a template's files, as a tar stream.
func (m *Maker) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	path, err := Files(m.Bin)
	if err != nil {
		return nil, err
	}
	agent, err := Agent(m.Bin)
	if err != nil {
		return nil, err
	}
	src := rootfs.Source{Path: path, Copies: []string{agent}}
	if name == InterpreterName {
		return openInterpreter(ctx, m.Bin, src)
	}
	files, _, err := rootfs.Open(ctx, src)
	return files, err
}

func (m *Maker) makeTemplate(ctx context.Context, name string, b *build) error {
	files, err := m.Open(ctx, name)
	if err != nil {
		return err
	}
	defer files.Close()
	m.Log.Info("making a template, since an actor has asked for it", "template", name)
	// A conflict means that another node or the user has made it, or is doing so. If it is still missing, the caller asks
	// again.
	if _, err = m.Build(ctx, name, SpecOf(name), io.TeeReader(files, b)); actor.CodeOf(err) == actor.Conflict {
		return nil
	}
	if err != nil {
		m.Log.Error("could not make a template", "template", name, "error", err)
	}
	return err
}

// Write counts the bytes that the build has read, to report its progress.
func (b *build) Write(p []byte) (int, error) {
	b.bytesRead.Add(int64(len(p)))
	return len(p), nil
}

// Available reports whether this install can make the template base.
func (m *Maker) Available() bool { return m.Offers(Name) }

// Offers reports whether a template is ready-made, and this install can make it.
func (m *Maker) Offers(name string) bool {
	if m == nil || !slices.Contains(actor.ReadyNames, name) {
		return false
	}
	_, noBase := Files(m.Bin)
	_, noOwn := archiveOf(m.Bin, name)
	return noBase == nil && noOwn == nil
}

// IsMissing reports whether err, which came from creating an actor of template, means that Make is needed.
func (m *Maker) IsMissing(template string, err error) bool {
	return m != nil && slices.Contains(actor.ReadyNames, template) && actor.CodeOf(err) == actor.NotFound
}

// Make returns once the template has been made. If ctx ends first, the build goes on, and the error is
// actor.NotDelivered.
func (m *Maker) Make(ctx context.Context, name string) error {
	if m.Elsewhere != nil {
		return m.Elsewhere(ctx, name)
	}
	var b *build
	select {
	case b = <-m.builds(name):
	case <-ctx.Done():
		return actor.Errorf(actor.NotDelivered, "the template %s has not been made yet: try again", name)
	}
	select {
	case <-b.done:
	case <-ctx.Done():
		return actor.Errorf(actor.NotDelivered,
			"the template %s is being made, which happens once, and has %d MiB so far: try again", name, b.bytesRead.Load()>>20)
	}
	if b.err == nil {
		return nil
	}
	if e, ok := errors.AsType[*actor.Error](b.err); ok && e.Code == actor.NotFound {
		return b.err // The install lacks the files, so another try would not help.
	}
	return actor.Errorf(actor.NotDelivered, "the template %s could not be made: %v", name, b.err)
}
