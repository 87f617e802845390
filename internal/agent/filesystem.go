package agent

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

func entryAnswer(path string) (any, error) {
	e, err := newEntryMaker().describe(path)
	return map[string]any{"entry": e}, err
}

func (a *Agent) stat(c *call, req protocol.Files) (any, error) {
	_, path, err := a.locate(c, req.Path)
	if err != nil {
		return nil, err
	}
	return entryAnswer(path)
}

func (a *Agent) makeDir(c *call, req protocol.Files) (any, error) {
	acc, path, err := a.locate(c, req.Path)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil, protocol.Errorf(protocol.AlreadyExists, "the folder %s exists", path)
	}
	if err := acc.makeFolders(path); err != nil {
		return nil, err
	}
	return entryAnswer(path)
}

var errNoPath = protocol.Errorf(protocol.InvalidArgument, "give a path")

// checkFileName refuses a path that only a folder can have. Once it is resolved, nothing shows that.
func checkFileName(path string) error {
	if strings.HasSuffix(path, "/") || strings.HasSuffix(path, "/.") {
		return protocol.Errorf(protocol.InvalidArgument, "%s names a folder: add the file's own name", path)
	}
	return nil
}

func (a *Agent) move(c *call, req protocol.Files) (any, error) {
	acc, from, err := a.locate(c, req.Source)
	if err != nil {
		return nil, err
	}
	if req.Source == "" || req.Destination == "" {
		return nil, errNoPath
	}
	to := acc.resolve(req.Destination)
	info, err := os.Lstat(from)
	if err == nil && !info.IsDir() {
		err = checkFileName(req.Destination)
	}
	if err != nil {
		return nil, err
	}
	if err := acc.makeFolders(filepath.Dir(to)); err != nil {
		return nil, err
	}
	if err := os.Rename(from, to); err != nil {
		return nil, err
	}
	return entryAnswer(to)
}

func (a *Agent) remove(c *call, req protocol.Files) (any, error) {
	_, path, err := a.locate(c, req.Path)
	if err != nil {
		return nil, err
	}
	if req.Path == "" {
		// An empty path would mean the whole working folder.
		return nil, errNoPath
	}
	remove := a.removals.once(c.r.Header.Get(protocol.HeaderRemoval), func() error { return removeAll(path) })
	return emptyAnswer, c.runMaybeSlow(remove)
}

// removeAll takes a missing path for removed, unless it may be how a list has shown a name that is not UTF-8.
func removeAll(path string) error {
	if strings.ContainsRune(path, utf8.RuneError) {
		if _, err := os.Lstat(path); isNotFound(err) {
			return protocol.Errorf(protocol.InvalidArgument, "%s may stand for a name that is not UTF-8: remove that with a command", path)
		}
	}
	return os.RemoveAll(path)
}

// locateFolder is locate for a path that must be a folder. A symlink to a folder counts, and stays in the path.
func (a *Agent) locateFolder(c *call, path string) (string, error) {
	_, path, err := a.locate(c, path)
	if err != nil {
		return "", err
	}
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		err = protocol.Errorf(protocol.InvalidArgument, "%s is not a folder", path)
	}
	return path, err
}

// listDir writes entries as it finds them, so that a large tree neither fills the heap nor holds up the mailbox.
func (a *Agent) listDir(c *call, req protocol.Files) (any, error) {
	path, err := a.locateFolder(c, req.Path)
	if err != nil {
		return nil, err
	}
	_, _ = io.WriteString(c.w, `{"entries":[`)
	c.begin()
	d := newEntryMaker()
	comma := ""
	var list func(folder string, depth int) error
	list = func(folder string, depth int) error {
		files, err := os.ReadDir(folder)
		for i := 0; i < len(files) && (err == nil || isNotFound(err)); i++ {
			var e *protocol.Entry
			if e, err = d.describe(filepath.Join(folder, files[i].Name())); err != nil {
				continue
			}
			_, err = io.WriteString(c.w, comma+string(encode(e)))
			comma = ","
			if err == nil && depth > 1 && files[i].IsDir() {
				err = list(e.Path, depth-1)
			}
		}
		if isNotFound(err) {
			return nil
		}
		return err
	}
	if err := list(path, req.Depth); err != nil {
		return nil, err
	}
	_, err = io.WriteString(c.w, "]}")
	return nil, err
}

// isNotFound reports whether err says that a file does not exist. It may have gone while we were looking.
func isNotFound(err error) bool { return err != nil && protocolError(err).Code == protocol.NotFound }
