package actor

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Onto is another template, which a reboot or a rewind gives the actor.
type Onto struct {
	Template string
	UID      UID
	// TemplateDisk is the size of that template's disk, and LeastDisk is the least that the actor's must have afterwards.
	TemplateDisk, LeastDisk int64

	// A reboot onto another template is called a rebase. The actor gets that template's files, but for the paths in Keep.
	// Snapshot names the snapshot that the same step makes of the actor as it was. A rewind has neither.
	Keep     []string
	Snapshot string
}

// IsZero reports whether the actor keeps its template.
func (o Onto) IsZero() bool { return o.UID == UID{} }

// Rebases reports whether the reboot is a rebase.
func (r Reboot) Rebases() bool { return !r.Onto.IsZero() && r.Rewind.IsZero() }

// Apply returns r with the other template.
func (o Onto) Apply(r Record) Record {
	r.Template = o.Template
	r.TemplateUID = o.UID
	if cmp.Or(r.Limits.Disk, o.TemplateDisk) < o.LeastDisk {
		r.Limits.Disk = o.LeastDisk
	}
	return r
}

// TemplateFamily returns a uid that ends as that of the actor's template does.
func (r Record) TemplateFamily() UID { return cmp.Or(r.TemplateUID, r.UID) }

// SnapshotBefore returns the name of the snapshot that the rebase with a key makes.
func SnapshotBefore(id ID, key uint64) string { return fmt.Sprintf("%.47s-before-%08x", id, key>>32) }

// IsWayBack reports whether the template is the snapshot that a rebase has made. Nobody chose its name, or chose to share it.
func (t Template) IsWayBack() bool {
	return t.Snapshot && IsSnapshotBefore(t.Name, t.Of)
}

// IsSnapshotBefore reports whether SnapshotBefore gives an actor that name for some key.
func IsSnapshotBefore(name string, id ID) bool {
	key, err := strconv.ParseUint(name[strings.LastIndex(name, "-")+1:], 16, 32)
	return err == nil && name == SnapshotBefore(id, key<<32)
}

// These bound the paths that a rebase keeps. They are judgements.
const maxKept, maxKeptLength = 64, 1024

// notKeepable lists the folders whose files are not the guest's own.
var notKeepable = []string{"/.torpor", "/dev", "/proc", "/sys"}

// CleanKept checks the paths that a client wants a rebase to keep. It returns them sorted, without those that another covers.
func CleanKept(paths []string) ([]string, error) {
	if len(paths) == 0 || len(paths) > maxKept {
		return nil, Errorf(BadRequest, "name from 1 to %d paths to keep, such as /home/user: all other files are replaced", maxKept)
	}
	var clean []string
	for _, given := range paths {
		if !path.IsAbs(given) || len(given) > maxKeptLength || strings.ContainsRune(given, 0) {
			return nil, Errorf(BadRequest, "a path to keep must be absolute, and have at most %d bytes: %.80q", maxKeptLength, given)
		}
		p := path.Clean(given)
		if p == "/" || IsWithinAny(p, notKeepable) {
			return nil, Errorf(BadRequest, "%.80q cannot be kept: name the folders that have the actor's own files", given)
		}
		clean = append(clean, p)
	}
	slices.Sort(clean)
	var kept []string
	for _, p := range clean {
		if !IsWithinAny(p, kept) {
			kept = append(kept, p)
		}
	}
	return kept, nil
}

// IsWithinAny reports whether a clean path is one of some folders, or is below one.
func IsWithinAny(p string, folders []string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(p+"/", folder+"/") })
}
