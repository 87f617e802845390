// Package step carries out one step of a template's build, inside the build's sandbox.
//
// The builder runs `torpor-agent step` as root, and sends it an Op as one line of JSON. The files of a copy follow that line.
// The answer on stdout is a Result, or the files that were asked for. What a command prints goes to stderr.
package step

import (
	"archive/tar"
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// Op is what a step does. At most one of its actions is set. With none, it only looks User up.
// Its JSON is part of the step's key in the build cache.
type Op struct {
	// User is NAME or NAME:GROUP, in names or numbers. It runs the command, or owns the files and folders that are made.
	// If it is empty, a command runs as root, and a copy keeps the owners that it came with.
	User string `json:",omitzero"`
	// Expand is a path that may begin with Home.
	Expand string `json:",omitzero"`

	Run     *Run       `json:",omitzero"`
	Copy    *Copy      `json:",omitzero"`
	Folders []string   `json:",omitzero"` // Folders are made, with their parents, unless they exist.
	Account string     `json:",omitzero"` // Account is the name of a user who is added, unless there is one.
	Pack    *Selection `json:",omitzero"` // Pack asks for files, in the form that Copy takes.
	// DropMounts deletes every MountFolder.
	DropMounts bool `json:",omitzero"`
}

// Result is the outcome of a step.
type Result struct {
	// Failure says why the step failed. It is empty after a success.
	Failure string
	// Bytes is how much more of the disk is in use than before.
	Bytes int64
	// User is Op.User as UID:GID.
	User string
	// Expanded is Op.Expand as an absolute path.
	Expanded string
}

// Serve carries out the Op that begins in, and writes the answer to out.
func Serve(in io.Reader, out io.Writer) error {
	if os.Args[0] != protocol.Program || os.Getppid() != 1 {
		return errors.New("only the guest agent may start a step, since a step ends all other processes")
	}
	files := bufio.NewReaderSize(in, 256<<10)
	line, err := files.ReadBytes('\n')
	if err != nil {
		return err
	}
	var op Op
	if err := json.Unmarshal(line, &op); err != nil {
		return err
	}
	if op.Pack != nil {
		return pack(out, *op.Pack)
	}
	before := diskInUse()
	var result Result
	who, err := lookUp(op.User)
	if err == nil {
		result.User = who.String()
		result.Expanded, err = expandHome(op.Expand, who.home)
	}
	if err == nil {
		restore := keepResolver()
		err = cmp.Or(op.do(who, files), restore())
	}
	if err != nil {
		result.Failure = err.Error()
	}
	result.Bytes = diskInUse() - before
	return json.NewEncoder(out).Encode(result)
}

func (op Op) do(who identity, files io.Reader) (err error) {
	if op.Copy != nil {
		if op.Copy.Dest, err = expandHome(op.Copy.Dest, who.home); err != nil {
			return err
		}
	}
	switch {
	case op.Account != "":
		return addAccount(op.Account)
	case op.DropMounts:
		return os.RemoveAll(mountsFolder)
	case op.Run != nil:
		return op.Run.do(who)
	case op.Copy != nil && op.User == "":
		return op.Copy.Unpack(files, nil)
	case op.Copy != nil:
		return op.Copy.Unpack(files, &who.owner)
	}
	for _, folder := range op.Folders {
		if folder, err = expandHome(folder, who.home); err != nil {
			return err
		}
		if err := makeFolders(folder, &who.owner); err != nil {
			return err
		}
	}
	return nil
}

// The sandbox's kernel provides the contents of some top folders, and Torpor those of one more.
var (
	ofTheKernel   = []string{"proc", "sys", "dev"}
	notOfTheImage = append([]string{".torpor"}, ofTheKernel...)
)

func pack(out io.Writer, selected Selection) error {
	w := tar.NewWriter(out)
	isMount := len(selected.Sources) == 1 && path.Dir(path.Clean(selected.Sources[0])) == mountsFolder
	tree := Tree{Root: "/", Whole: true, Omit: func(name string, _ bool) (omit, lookInside bool, _ error) {
		top, _, _ := strings.Cut(name, "/")
		return !isMount && slices.Contains(notOfTheImage, top), false, nil
	}}
	return cmp.Or(tree.Walk(selected, Into(w)), w.Close())
}

// diskInUse returns 0 if the kernel does not tell. Only the cache's bound depends on it.
func diskInUse() int64 {
	var fs syscall.Statfs_t
	_ = syscall.Statfs("/", &fs)
	return int64(fs.Blocks-fs.Bfree) * int64(fs.Bsize)
}
