package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/tree"
)

// CopyIn copies a file or a folder of this machine's into the actor, as `cp -r` would. Symlinks in a folder
// stay links. Modes and times are kept, and owners are not. progress gets the bytes that pass.
// It returns once no crash can undo the copy.
func (c *Client) CopyIn(ctx context.Context, src, dst string, progress io.Writer) (err error) {
	if _, err := os.Stat(src); err != nil {
		return err
	}
	if c, err = c.UntilRollback(ctx); err != nil {
		return err
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(tree.Pack(io.MultiWriter(w, progress), src)) }()
	folder, dst := splitHome(dst)
	if err := c.runAgentProgram(ctx, folder, r, io.Discard, "unpack", filepath.Base(src), dst); err != nil {
		return err
	}
	return c.Save(ctx)
}

// CopyOut copies a file or a folder out of the actor, as CopyIn copies one in. Whatever the guest sends, nothing outside the copy
// is written.
func (c *Client) CopyOut(ctx context.Context, src, dst string, progress io.Writer) error {
	name := src
	if strings.TrimRight(src, "/") == "~" {
		name = "home" // The guest is not asked for its real name, since it could then choose which folder is written.
	}
	folder, src := splitHome(src)
	r, w := io.Pipe()
	unpacked := make(chan error)
	go func() {
		err := tree.Unpack(r, name, dst)
		if err == nil {
			_, err = io.Copy(io.Discard, io.LimitReader(r, 1<<20)) // Read the padding at the end of the tar.
		}
		r.CloseWithError(err)
		unpacked <- err
	}()
	err := c.runAgentProgram(ctx, folder, nil, io.MultiWriter(w, progress), "pack", src)
	w.CloseWithError(err)
	return cmp.Or(err, <-unpacked)
}

// splitHome returns the folder that a path in the actor starts from, which is "~" or empty, and the rest of the path.
func splitHome(path string) (folder, rest string) {
	if path == "~" || strings.HasPrefix(path, "~/") {
		return "~", cmp.Or(strings.TrimLeft(path[1:], "/"), ".")
	}
	return "", cmp.Or(path, ".")
}

// runAgentProgram runs the agent's own program, so that a copy is resumed as any command is, and needs no tar in the guest.
func (c *Client) runAgentProgram(ctx context.Context, folder string, stdin io.Reader, stdout io.Writer, args ...string) error {
	var stderr firstBytes
	end, err := c.Run(ctx, Config{Cmd: protocol.Program, Args: args, Cwd: folder}, stdin, stdout, &stderr)
	if err != nil || end.ExitCode == 0 {
		return err
	}
	return errors.New("in the actor: " + cmp.Or(strings.TrimSpace(string(stderr)), end.Status))
}

// firstBytes is a writer that keeps the first 2,000 bytes, and drops the rest.
type firstBytes []byte

func (b *firstBytes) Write(p []byte) (int, error) {
	*b = append(*b, p[:min(len(p), 2000-len(*b))]...)
	return len(p), nil
}
