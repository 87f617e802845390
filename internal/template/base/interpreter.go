package base

import (
	"archive/tar"
	"bytes"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

const (
	// InterpreterName is the template that the package @e2b/code-interpreter asks for. It is base, with Jupyter's kernel for Python.
	InterpreterName = "code-interpreter-v1"
	// InterpreterMark is among the variables of that template, and so of every snapshot and build that starts from it.
	InterpreterMark = "TORPOR_INTERPRETER=1"

	interpreterFolder = "/.torpor/interpreter"
	// interpreterUser is the account `user`.
	interpreterUser = "1000:1000"
)

// InterpreterCall is the command that makes one call of the interpreter.
var InterpreterCall = []string{"/usr/bin/python3", "-IS", interpreterFolder + "/call.py"}

//go:embed interpreter/*.py
var interpreterSource embed.FS

// interpreterSpec describes a template that is saved with its first kernel running. The interpreter is not the template's own
// command, since the actor would then crash if its user killed every Python.
func interpreterSpec() actor.Spec {
	spec := Spec()
	spec.Command = []string{protocol.Program, "start"}
	spec.User = interpreterUser
	spec.Port = protocol.ReadyPort
	spec.Env = append(spec.Env, InterpreterMark)
	return UnderAgent(spec)
}

// openInterpreter returns the files of src, which is base, with the interpreter's over them.
func openInterpreter(ctx context.Context, bin string, src rootfs.Source) (io.ReadCloser, error) {
	name, err := archiveOf(bin, InterpreterName)
	if err != nil {
		return nil, err
	}
	programs, err := interpreterPrograms()
	if err != nil {
		return nil, err
	}
	packages, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	src.Over = []io.Reader{packages, programs}
	files, _, err := rootfs.Open(ctx, src)
	if err != nil {
		packages.Close()
		return nil, err
	}
	return closingBoth{files, packages}, nil
}

type closingBoth struct {
	io.ReadCloser
	other io.Closer
}

func (c closingBoth) Close() error { return errors.Join(c.ReadCloser.Close(), c.other.Close()) }

// interpreterPrograms returns a tar of our own part of the interpreter.
func interpreterPrograms() (io.Reader, error) {
	ready := slices.Concat(InterpreterCall, []string{"start"})
	start, err := json.Marshal(protocol.StartCommand{Ready: ready, Dir: "/"})
	if err != nil {
		return nil, err
	}
	programs, err := interpreterSource.ReadDir("interpreter")
	if err != nil {
		return nil, err
	}
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	add := func(name string, text []byte) error {
		if err := w.WriteHeader(&tar.Header{Name: name[1:], Mode: 0o644, Size: int64(len(text))}); err != nil {
			return err
		}
		_, err := w.Write(text)
		return err
	}
	for _, p := range programs {
		text, err := interpreterSource.ReadFile(path.Join("interpreter", p.Name()))
		if err := errors.Join(err, add(path.Join(interpreterFolder, p.Name()), text)); err != nil {
			return nil, err
		}
	}
	return &archive, errors.Join(add(protocol.StartFile, start), w.Close())
}
