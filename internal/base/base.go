// Package base puts the guest agent into templates, and offers one that is ready to use. journal/base.md says why it is made so late.
package base

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/rootfs"
	"github.com/torpor-dev/torpor/internal/token"
)

// Name is the ready template's.
const Name = "base"

// CheckSnapshotName refuses the ready template's name to a snapshot that is not an admin's, since it would be everybody's default.
func CheckSnapshotName(g token.Grant, name string) error {
	if name == Name && !g.Admin() {
		return actor.Errorf(actor.Forbidden, "only an admin may make the template %s: pick another name", Name)
	}
	return nil
}

// Files returns the path of the ready template's files. bin is the folder of the torpor program.
func Files(bin string) (string, error) {
	path := filepath.Join(bin, "base.tar.zst")
	if _, err := os.Stat(path); err != nil {
		return "", actor.Errorf(actor.NotFound,
			"this install has no files for the template %s: run `make base` as root, and copy bin/base.tar.zst to it", Name)
	}
	return path, nil
}

// Agent returns the entry of rootfs.Source.Copies that adds the agent.
func Agent(bin string) (string, error) {
	path := filepath.Join(bin, "torpor-agent")
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("%w: it belongs beside the torpor program, where `make build` puts it", err)
	}
	return path + ":" + protocol.Program, nil
}

// UnderAgent makes the agent the first process. It runs as root, and starts spec's own command, if there is one, as spec's user.
func UnderAgent(spec actor.Spec) actor.Spec {
	spec.Command = append([]string{protocol.Program, "serve", spec.User}, spec.Command...)
	spec.User = ""
	return spec
}

// Spec returns the ready template's. It may reach the public internet, since a workspace has to clone and install.
// It is warm, which is safe only because its one process is the agent, and that draws no random numbers.
func Spec() actor.Spec {
	return UnderAgent(actor.Spec{
		Port:        protocol.Port,
		Warm:        true,
		Memory:      2 << 30,
		Disk:        16 << 30,
		AllowEgress: []string{"*"},
	})
}

// Maker makes the ready template when an actor first asks for it. A nil Maker has none.
type Maker struct {
	Bin string
	// Build makes and publishes a template. Of two that build one name, the second gets actor.Conflict.
	Build func(ctx context.Context, name string, spec actor.Spec, tar io.Reader) (actor.Template, error)
	Log   *slog.Logger

	wanted chan *build
	once   sync.Once
}

// build is one try, which all who wait share.
type build struct {
	read atomic.Int64
	done chan struct{}
	err  error
}

func (m *Maker) builds() chan *build {
	m.once.Do(func() { m.wanted = make(chan *build) })
	return m.wanted
}

// Run builds on demand, until ctx ends. It does nothing before that.
func (m *Maker) Run(ctx context.Context) {
	for {
		b := &build{done: make(chan struct{})}
		select {
		case m.builds() <- b:
		case <-ctx.Done():
			return
		}
		go func() {
			defer close(b.done)
			b.err = m.make(ctx, b)
		}()
		for running := true; running; {
			select {
			case m.builds() <- b:
			case <-b.done:
				running = false
			}
		}
	}
}

// Open returns the template's files, as a tar stream.
func (m *Maker) Open(ctx context.Context) (io.ReadCloser, error) {
	path, err := Files(m.Bin)
	if err != nil {
		return nil, err
	}
	agent, err := Agent(m.Bin)
	if err != nil {
		return nil, err
	}
	files, _, err := rootfs.Open(ctx, rootfs.Source{Path: path, Copies: []string{agent}})
	return files, err
}

func (m *Maker) make(ctx context.Context, b *build) error {
	files, err := m.Open(ctx)
	if err != nil {
		return err
	}
	defer files.Close()
	m.Log.Info("making a template, since an actor has asked for it", "template", Name)
	// After a conflict, another node or the user has made it, or else the caller will ask again.
	if _, err = m.Build(ctx, Name, Spec(), io.TeeReader(files, b)); actor.CodeOf(err) == actor.Conflict {
		return nil
	} else if err != nil {
		m.Log.Error("could not make a template", "template", Name, "error", err)
	}
	return err
}

func (b *build) Write(p []byte) (int, error) {
	b.read.Add(int64(len(p)))
	return len(p), nil
}

// Available reports whether this install can make the template.
func (m *Maker) Available() bool {
	if m == nil {
		return false
	}
	_, err := Files(m.Bin)
	return err == nil
}

// IsMissing reports whether Make would mend err, which came from creating an actor of template.
func (m *Maker) IsMissing(template string, err error) bool {
	return m != nil && template == Name && actor.CodeOf(err) == actor.NotFound
}

// Make returns once the template has been made. If ctx ends first, that goes on, and the error is actor.NotDelivered.
func (m *Maker) Make(ctx context.Context) error {
	var b *build
	select {
	case b = <-m.builds():
	case <-ctx.Done():
		return actor.Errorf(actor.NotDelivered, "the template %s has not been made yet: try again", Name)
	}
	select {
	case <-b.done:
	case <-ctx.Done():
		return actor.Errorf(actor.NotDelivered,
			"the template %s is being made, which happens once, and has %d MiB so far: try again", Name, b.read.Load()>>20)
	}
	if e, ok := errors.AsType[*actor.Error](b.err); ok && e.Code == actor.NotFound || b.err == nil {
		return b.err
	}
	return actor.Errorf(actor.NotDelivered, "the template %s could not be made: %v", Name, b.err)
}
