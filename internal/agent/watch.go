package agent

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

const (
	watchKeepalive = `{"keepalive":{}}`
	// pollSize keeps an answer small enough for the node to hold it for a repeat.
	pollSize = 48 << 10

	watchMask = unix.IN_CREATE | unix.IN_MODIFY | unix.IN_ATTRIB | unix.IN_DELETE | unix.IN_MOVED_FROM | unix.IN_MOVED_TO |
		unix.IN_DELETE_SELF | unix.IN_MOVE_SELF | unix.IN_ONLYDIR | unix.IN_EXCL_UNLINK
)

// watch feeds a stream with the changes in a folder, until either ends.
type watch struct {
	protocol.Files // Its Path has been resolved.
	stream         *stream
	// wrap turns a change into the message that this kind of watch sends.
	wrap    func(*protocol.Change) any
	inotify *os.File
	// folders has the watched folders by their inotify descriptors.
	folders map[int]*folder
	move    move
	// overwrites has the cookies of the latest renames by which uploads replaced files.
	overwrites [8]uint32

	// A new folder may be filled before we watch it. What we then find in it is reported as created,
	// and noted here, so that it is not reported twice.
	found map[place]foundFile
	reads int
}

// foundFile is a file that was in a new folder when its watch began.
type foundFile struct {
	info fs.FileInfo // info is nil if the file had gone again.
	read int         // read is the number of the read whose event led to it.
}

func (a *Agent) watchDir(c *call, req protocol.Files) error {
	return a.streams.answer(c, watchKeepalive, func(s *stream) error {
		w, err := a.newWatch(c, req, s, func(change *protocol.Change) any { return protocol.Message{Filesystem: change} })
		if err == nil {
			s.add(protocol.Message{Start: &emptyAnswer})
			s.limit(c)
			go w.run()
		}
		return err
	})
}

func (a *Agent) createWatcher(c *call, req protocol.Files) (any, error) {
	a.mu.Lock()
	a.watchers++
	id := fmt.Sprint("watcher ", a.watchers)
	a.mu.Unlock()
	s, err := a.streams.open(id, "")
	if err != nil {
		return nil, err
	}
	w, err := a.newWatch(c, req, s, func(change *protocol.Change) any { return change })
	if err != nil {
		a.streams.forget(id, 0)
		return nil, err
	}
	go w.run()
	return protocol.Files{WatcherID: id}, nil
}

func (a *Agent) watcherEvents(_ *call, req protocol.Files) (any, error) {
	s, err := a.streams.find(req.WatcherID)
	if err != nil {
		return nil, err
	}
	events, err := s.take(pollSize)
	return json.RawMessage(fmt.Appendf(nil, `{"events":[%s]}`, bytes.Join(events, []byte(",")))), err
}

func (a *Agent) removeWatcher(_ *call, req protocol.Files) (any, error) {
	_, err := a.streams.find(req.WatcherID)
	a.streams.forget(req.WatcherID, 0)
	return emptyAnswer, err
}

func (a *Agent) newWatch(c *call, req protocol.Files, s *stream, wrap func(*protocol.Change) any) (_ *watch, err error) {
	if req.Path, err = a.locateFolder(c, req.Path); err != nil {
		return nil, err
	}
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("watch %s: %w", req.Path, err)
	}
	w := &watch{
		Files:   req,
		stream:  s,
		wrap:    wrap,
		inotify: os.NewFile(uintptr(fd), "inotify"),
		folders: map[int]*folder{},
		found:   map[place]foundFile{},
	}
	// If this fails, as on a full disk, an upload over a file is only reported as a creation too.
	if os.MkdirAll(a.uploads.folder, 0o700) == nil {
		_, _ = unix.InotifyAddWatch(fd, a.uploads.folder, unix.IN_MOVED_FROM)
	}
	go func() {
		<-s.done
		w.inotify.Close()
	}()
	return w, c.runMaybeSlow(func() error { return w.add(place{}, ".", false, false) })
}

func (w *watch) run() {
	buf := make([]byte, 8<<10)
	var err error
	for err == nil {
		err = w.readEvents(buf)
	}
	w.stream.finish(err)
}

// readEvents waits for events, and handles as many as fit in buf.
func (w *watch) readEvents(buf []byte) error {
	const longest = 2 * (unix.SizeofInotifyEvent + unix.NAME_MAX + 1)
	n, err := w.inotify.Read(buf)
	w.reads++
	for events := buf[:n]; len(events) > 0 && err == nil; {
		// Each event is a descriptor, a mask, a cookie and a length, of 4 bytes each, and then a padded name.
		word := func(i int) uint32 { return binary.NativeEndian.Uint32(events[4*i:]) }
		end := unix.SizeofInotifyEvent + word(3)
		wd := int(int32(word(0)))
		name := unix.ByteSliceToString(events[unix.SizeofInotifyEvent:end])
		if err = w.followMove(wd, word(1), word(2), name); err == nil && !w.isPartOfOverwrite(word(1), word(2), name) {
			err = w.handle(wd, word(1), name)
		}
		events = events[end:]
	}
	if n < len(buf)-longest {
		// The read emptied the queue, so no event can still come for a name that was found earlier.
		maps.DeleteFunc(w.found, func(_ place, f foundFile) bool { return f.read < w.reads })
	}
	return err
}

// isPartOfOverwrite reports whether an event is of a rename by which an upload replaces a file. The write that follows stands for it.
func (w *watch) isPartOfOverwrite(mask, cookie uint32, name string) bool {
	if !strings.Contains(name, overwriteMark) {
		return mask&unix.IN_MOVED_TO != 0 && slices.Contains(w.overwrites[:], cookie)
	}
	if mask&unix.IN_MOVED_FROM != 0 {
		copy(w.overwrites[1:], w.overwrites[:])
		w.overwrites[0] = cookie
	}
	return true
}

func (w *watch) handle(wd int, mask uint32, name string) error {
	f, known := w.folders[wd]
	has := func(bits uint32) bool { return mask&bits != 0 }
	switch {
	case has(unix.IN_Q_OVERFLOW):
		return protocol.Errorf(protocol.DataLoss, "files changed faster than their events were read")
	case has(unix.IN_IGNORED):
		delete(w.folders, wd)
		return nil
	case !known || name == "" && f.place.parent != nil:
		// A folder's event about itself is dropped, since its parent has the same event.
		return nil
	}
	at := place{f, name}
	name = at.path()
	switch {
	case has(unix.IN_CREATE | unix.IN_MOVED_TO):
		found, reported := w.found[at]
		delete(w.found, at)
		// A rename can put another file under a name, with no event for the one that it replaces.
		if reported && (has(unix.IN_CREATE) || w.isStill(name, found.info)) {
			// A folder that the scan found may have been dropped since, at an earlier event.
			return w.addNew(at, has(unix.IN_ISDIR), false)
		}
		return w.handleNewName(at, has(unix.IN_ISDIR), has(unix.IN_CREATE))
	case has(unix.IN_MODIFY):
		w.report(name, protocol.Written)
	case has(unix.IN_ATTRIB):
		w.report(name, protocol.Chmodded)
	case has(unix.IN_DELETE | unix.IN_DELETE_SELF):
		delete(w.found, at)
		w.report(name, protocol.Removed)
	case has(unix.IN_MOVED_FROM | unix.IN_MOVE_SELF):
		delete(w.found, at)
		w.report(name, protocol.Renamed)
	}
	return nil
}

// isStill reports whether a name leads to the file that info describes.
func (w *watch) isStill(name string, info fs.FileInfo) bool {
	now, err := os.Lstat(filepath.Join(w.Path, name))
	return err == nil && os.SameFile(now, info)
}

// handleNewName reports a name that was created or moved here. It reports a fresh folder before what that holds, and a
// moved folder only once changes in it will be seen.
func (w *watch) handleNewName(at place, isFolder, fresh bool) error {
	name := at.path()
	if fresh {
		w.report(name, protocol.Created)
	} else {
		defer w.report(name, protocol.Created)
	}
	return w.addNew(at, isFolder, fresh)
}

// addNew watches what has come to a place, if it should be watched and is still there.
func (w *watch) addNew(at place, isFolder, fresh bool) error {
	if !isFolder || !w.Recursive {
		return nil
	}
	if err := w.add(at, at.path(), fresh, false); !isNotFound(err) {
		return err
	}
	return nil
}

func (w *watch) report(name, kind string) {
	change := &protocol.Change{Name: name, Type: kind}
	if w.IncludeEntry && kind != protocol.Removed && kind != protocol.Renamed {
		change.Entry, _ = newEntryMaker().describe(filepath.Join(w.Path, name)) // The file may be gone by now.
	}
	w.stream.push(encode(w.wrap(change)))
}
