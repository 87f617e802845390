package agent

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// A watch reads its events late, so a path may by then lead to another folder than the one that an event was about.
// It therefore looks at the disk only to find folders that it does not watch yet. One that it watches changes its place
// only at its own IN_MOVE_SELF, which says for certain which folder has moved, and comes in order with that folder's other events.

// folder is a watched folder.
type folder struct {
	wd int
	// place is where the folder was at the event that is being handled.
	place place
	// seenAt is where the first scan of another folder found this one, until it leaves there. Its move there gave no IN_MOVED_TO
	// if that other folder was not watched yet.
	seenAt place
}

// place is a name in a watched folder. It is zero for the top of the tree, and for anywhere outside it.
type place struct {
	parent *folder
	name   string
}

// move is the latest rename of a folder.
type move struct {
	cookie   uint32
	from, to place
}

// path is relative to the top of the tree.
func (p place) path() string {
	if p.parent == nil {
		return "."
	}
	return filepath.Join(p.parent.place.path(), p.name)
}

// isWithin reports whether f is top, or is below it. Nothing is within nil.
func (f *folder) isWithin(top *folder) bool {
	for f != nil && f != top {
		f = f.place.parent
	}
	return f != nil
}

// add watches the folder at a place, and those below it if the watch is recursive. name is the path of that place.
// If the folder is fresh, which means that it was created during the watch, what it holds is reported as created.
// firstScan says that the parent has only just been watched.
func (w *watch) add(at place, name string, fresh, firstScan bool) error {
	wd, err := w.watchPath(name)
	if err != nil {
		return err
	}
	f, known := w.folders[wd]
	switch {
	case !known:
		// The folder may have moved just before its watch began, or its parent since the event. An event that is still to come then finds it.
		if at.parent != nil && (!w.leadsTo(filepath.Dir(name), at.parent.wd) || !w.leadsTo(name, wd)) {
			w.unwatch(wd)
			return nil
		}
		f = &folder{wd: wd, place: at}
		w.folders[wd] = f
	case firstScan && w.leadsTo(filepath.Dir(name), at.parent.wd):
		f.seenAt = at
	}
	if !w.Recursive {
		return nil
	}
	files, err := os.ReadDir(filepath.Join(w.Path, name))
	for _, file := range files {
		inner := filepath.Join(name, file.Name())
		if fresh {
			info, _ := file.Info()
			w.found[place{f, file.Name()}] = foundFile{info, w.reads}
			w.report(inner, protocol.Created)
		}
		if file.IsDir() {
			if err := w.add(place{f, file.Name()}, inner, fresh, !known); err != nil && !isNotFound(err) {
				return err
			}
		}
	}
	return err
}

// watchPath returns the inotify descriptor of the folder that a name leads to now. It is a new one if that folder had none.
func (w *watch) watchPath(name string) (wd int, err error) {
	path := filepath.Join(w.Path, name)
	mask := uint32(watchMask)
	if name != "." {
		mask |= unix.IN_DONT_FOLLOW
	}
	err = control(w.inotify, func(fd int) (err error) {
		wd, err = unix.InotifyAddWatch(fd, path, mask)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("watch %s: %w", path, err)
	}
	return wd, nil
}

// leadsTo reports whether a name now leads to the folder that has this descriptor.
func (w *watch) leadsTo(name string, want int) bool {
	wd, err := w.watchPath(name)
	if err == nil && wd != want && w.folders[wd] == nil {
		w.unwatch(wd)
	}
	return err == nil && wd == want
}

func (w *watch) unwatch(wd int) {
	delete(w.folders, wd)
	_ = control(w.inotify, func(fd int) error {
		// The kernel may have removed the watch already.
		_, err := unix.InotifyRmWatch(fd, uint32(wd))
		return err
	})
}

// followMove keeps the places of folders right. A move gives IN_MOVED_FROM, then IN_MOVED_TO if the folder's new parent
// is watched, and last the folder's own IN_MOVE_SELF. gVisor lets no other rename come between them.
func (w *watch) followMove(wd int, mask, cookie uint32, name string) error {
	const movedFrom, movedTo = unix.IN_MOVED_FROM | unix.IN_ISDIR, unix.IN_MOVED_TO | unix.IN_ISDIR
	f := w.folders[wd]
	switch {
	case mask&movedFrom == movedFrom:
		w.move = move{cookie: cookie, from: place{f, name}}
	case mask&movedTo == movedTo:
		if cookie != w.move.cookie {
			w.move = move{}
		}
		w.move.to = place{f, name}
	case mask&unix.IN_MOVE_SELF != 0:
		m := w.move
		w.move = move{}
		if f != nil && f.place.parent != nil {
			return w.applyMove(f, m)
		}
	}
	return nil
}

func (w *watch) applyMove(f *folder, m move) error {
	if m.from == f.seenAt {
		f.seenAt = place{}
	}
	switch {
	case f.place == f.seenAt:
		// The move is one of those that brought the folder to where it was seen.
	case w.canHold(m.to, f):
		f.place = m.to
	default:
		return w.drop(f)
	}
	return nil
}

// canHold reports whether a place is in the tree, and is not inside f.
func (w *watch) canHold(p place, f *folder) bool {
	return p.parent != nil && w.folders[p.parent.wd] == p.parent && !p.parent.isWithin(f)
}

// drop stops watching a folder that has left the tree, and those below it. One that has been seen in the tree since goes there instead.
func (w *watch) drop(gone *folder) error {
	var kept []*folder
	for f := w.seenOutside(gone); f != nil; f = w.seenOutside(gone) {
		f.place = f.seenAt
		kept = append(kept, f)
		if f == gone {
			gone = nil
		}
	}
	for wd, f := range w.folders {
		if f.isWithin(gone) {
			w.unwatch(wd)
		}
	}
	// These get no IN_MOVED_TO, so this scan stands in for that event's. It finds the folders that were missed under their old paths.
	for _, f := range kept {
		if err := w.addNew(f.place, true, false); err != nil {
			return err
		}
	}
	return nil
}

// seenOutside returns a folder within top that has been seen elsewhere in the tree, or nil. It prefers top itself.
func (w *watch) seenOutside(top *folder) *folder {
	if top != nil && w.canHold(top.seenAt, top) {
		return top
	}
	for _, f := range w.folders {
		if f.isWithin(top) && w.canHold(f.seenAt, top) {
			return f
		}
	}
	return nil
}
