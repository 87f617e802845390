package agent

import (
	"archive/tar"
	"context"
	"io"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// largeFile is the size from which a copy out of the actor is a download. Below it, a command's output is quick enough.
const largeFile = 8 << 20

// packInActor writes src to w as tree.Pack does.
//
// A large file is downloaded, which spares the guest a pipe and the wait for each window of output. But a download is read by the
// agent, whatever the user may read. So it is only for a file that is open to all.
func (c *Client) packInActor(ctx context.Context, src string, w io.Writer) error {
	e, err := c.Stat(ctx, src)
	if err == nil && e.Type == protocol.TypeFile && e.SymlinkTarget == "" && e.Size >= largeFile && e.Mode&0o444 == 0o444 {
		return c.downloadAsTar(ctx, src, e, w)
	}
	folder, rest := splitHome(src)
	return c.runAgentProgram(ctx, folder, nil, w, "pack", rest)
}

func (c *Client) downloadAsTar(ctx context.Context, src string, e Entry, w io.Writer) error {
	out := tar.NewWriter(w)
	// The size is the download's own, since the file may have grown since e was taken.
	err := c.readFile(ctx, src, out, func(size int64) error {
		if size < 0 {
			size = e.Size
		}
		return out.WriteHeader(&tar.Header{Name: ".", Size: size, Mode: int64(e.Mode & 0o777), ModTime: e.Modified, Format: tar.FormatPAX})
	})
	if err != nil {
		return err
	}
	return out.Close()
}
