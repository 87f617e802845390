package agent

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/tree"
)

// CopyIn copies a file or a folder of this machine's into the actor, as `cp -r` would. Symlinks, hard links and FIFOs in a folder
// stay what they are. Modes and times are kept, and owners are not. progress gets the bytes that pass.
// It returns once no crash can undo the copy. If some files cannot be copied, the rest are, and the error names them.
func (c *Client) CopyIn(ctx context.Context, src, dst string, progress io.Writer) (err error) {
	if _, err := os.Stat(src); err != nil {
		return err
	}
	if c, err = c.UntilRollback(ctx); err != nil {
		return err
	}
	format := tree.Whole
	if current, err := c.hasCurrentAgent(ctx); err != nil {
		return err
	} else if !current {
		format = tree.ForOldAgent
	}
	r, w := io.Pipe()
	defer r.Close()
	packed := make(chan error, 1)
	go func() {
		// Without a buffer, each header and each small file would be a request.
		out := bufio.NewWriterSize(io.MultiWriter(w, progress), feedPart)
		err := tree.Pack(out, src, format)
		packed <- err
		if _, isWhole := errors.AsType[*tree.Omissions](err); isWhole || err == nil {
			err = out.Flush()
		}
		w.CloseWithError(err)
	}()
	folder, dst := splitHome(dst)
	if err := c.runAgentProgram(ctx, folder, r, io.Discard, "unpack", filepath.Base(src), dst); err != nil {
		return err
	}
	r.Close() // A hostile guest may succeed without reading.
	return cmp.Or(c.Save(ctx), <-packed)
}

// CopyOut copies a file or a folder out of the actor, as CopyIn copies one in. Whatever the guest sends, nothing outside the copy
// is written.
func (c *Client) CopyOut(ctx context.Context, src, dst string, progress io.Writer) (err error) {
	if c, err = c.UntilRollback(ctx); err != nil {
		return err
	}
	current, err := c.hasCurrentAgent(ctx)
	if err != nil {
		return err
	}
	name := src
	if strings.TrimRight(src, "/") == "~" {
		name = "home" // The guest is not asked for its real name, since it could then choose which folder is written.
	}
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
	err = c.packInActor(ctx, src, io.MultiWriter(w, progress))
	w.CloseWithError(err)
	if err = cmp.Or(err, <-unpacked); err != nil || current {
		return err
	}
	return c.nameSpecialFiles(ctx, src)
}

// nameSpecialFiles returns an error that names what an old agent has left out of a copy in silence.
func (c *Client) nameSpecialFiles(ctx context.Context, src string) error {
	entries, err := c.List(ctx, src, math.MaxInt32)
	if hasCode(err, protocol.InvalidArgument) {
		return nil // It is no folder.
	}
	var omitted tree.Omissions
	for _, e := range entries {
		if e.Type == "" {
			omitted.Add(e.Path, "the actor's guest agent is too old to copy a FIFO, and no copy has sockets or devices")
		}
	}
	return cmp.Or(err, omitted.Err())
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

// firstBytes is a writer that keeps the first 16 KiB, and drops the rest.
type firstBytes []byte

func (b *firstBytes) Write(p []byte) (int, error) {
	*b = append(*b, p[:min(len(p), 16<<10-len(*b))]...)
	return len(p), nil
}
