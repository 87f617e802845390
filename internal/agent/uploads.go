package agent

import (
	"cmp"
	"io"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// An upload is gathered apart from its target, which it replaces only when it is whole. The figures are judgements.
const (
	// abandonedAfter is how long the parts of an upload are kept with no new one.
	abandonedAfter = time.Hour
	// rememberedUploads is how many finished uploads are remembered, so that their last parts can be sent again.
	rememberedUploads = 256
)

// part says which part of a file a request has. It is zero for a whole file.
type part struct {
	upload string
	offset int64
	last   bool
}

var uploadName = regexp.MustCompile(`^[A-Za-z0-9]{1,64}$`)

func partOf(query url.Values) (p part, err error) {
	p = part{upload: query.Get("upload"), last: query.Get("last") == "true"}
	if p.offset, err = strconv.ParseInt(cmp.Or(query.Get("offset"), "0"), 10, 64); err != nil {
		return p, malformed(err)
	}
	if (p.upload != "" || p.offset != 0) && !uploadName.MatchString(p.upload) {
		return p, protocol.Errorf(protocol.InvalidArgument, "a part needs upload=NAME, of at most 64 letters and digits")
	}
	return p, nil
}

// uploads has the files in which uploads are gathered.
type uploads struct {
	// folder is on the guest's disk, so that a file can be renamed from there.
	folder string
	// writes has the whole files of the requests that had names.
	writes namedCalls
	// relinking is held while a file that has several names is replaced.
	relinking sync.Mutex

	mu       sync.Mutex
	finished []string
}

// begin makes the file of an upload, or of a single request if name is empty. It deletes those that were abandoned.
// It keeps what an upload has already, since its first part may come again after later ones.
func (t *uploads) begin(name string) (*os.File, error) {
	if err := os.MkdirAll(t.folder, 0o700); err != nil {
		return nil, err
	}
	others, _ := os.ReadDir(t.folder)
	for _, other := range others {
		if info, err := other.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			t.discard(other.Name())
		}
	}
	if name == "" {
		return os.CreateTemp(t.folder, "whole-")
	}
	return os.OpenFile(filepath.Join(t.folder, name), os.O_RDWR|os.O_CREATE, 0o600)
}

// discard deletes an upload's file, if it has one.
func (t *uploads) discard(name string) { _ = os.Remove(filepath.Join(t.folder, name)) }

func (t *uploads) isFinished(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Contains(t.finished, name)
}

func (t *uploads) noteFinished(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.finished = append(t.finished[max(0, len(t.finished)+1-rememberedUploads):], strings.Clone(name))
}

// saveWhole takes a file that is all in one request.
func (u *upload) saveWhole(path string, body io.Reader) error {
	gathered, err := u.uploads.begin("")
	if err != nil {
		return err
	}
	defer gathered.Close()
	defer u.uploads.discard(filepath.Base(gathered.Name()))
	if err := copyAt(gathered, 0, body); err != nil {
		return err
	}
	name := u.name
	if name != "" {
		name += " " + strconv.Itoa(len(u.written))
	}
	return u.uploads.writes.once(name, func() error { return u.putInPlace(path, gathered) })()
}

// savePart adds a part to its upload's file, and puts that in place with the last part. Any part may come twice.
func (u *upload) savePart(path string, body io.Reader) (err error) {
	name := u.part.upload
	if u.uploads.isFinished(name) {
		_, err := io.Copy(io.Discard, body)
		return err
	}
	var gathered *os.File
	if u.part.offset == 0 {
		gathered, err = u.uploads.begin(name)
	} else if gathered, err = os.OpenFile(filepath.Join(u.uploads.folder, name), os.O_RDWR, 0); isNotFound(err) {
		err = protocol.Errorf(protocol.FailedPrecondition, "the earlier parts of %s are gone: send it again", path)
	}
	if err != nil {
		return err
	}
	defer gathered.Close()
	if size, _ := gathered.Seek(0, io.SeekEnd); u.part.offset > size {
		return protocol.Errorf(protocol.FailedPrecondition, "%d bytes of %s have come, so a part cannot begin at %d", size, path, u.part.offset)
	}
	counted := &io.LimitedReader{R: body, N: math.MaxInt64}
	if err = copyAt(gathered, u.part.offset, counted); err != nil || !u.part.last {
		return err
	}
	defer u.uploads.discard(name)
	// The file ends where its last part does, though an earlier try may have gone further.
	if err = gathered.Truncate(u.part.offset + (math.MaxInt64 - counted.N)); err != nil {
		return err
	}
	if err = u.putInPlace(path, gathered); err == nil {
		u.uploads.noteFinished(name)
	}
	return err
}

func copyAt(f *os.File, offset int64, r io.Reader) error {
	chunk := bufferPool.Get().(*[32 << 10]byte)
	defer bufferPool.Put(chunk)
	_, err := io.CopyBuffer(io.NewOffsetWriter(f, offset), struct{ io.Reader }{r}, chunk[:])
	return err
}
