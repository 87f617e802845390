// Package backup copies a running cluster to a folder or a bucket, which is called a destination, and fills a new store from that.
//
// A destination is laid out as a store is, and all its backups share their packs. Nothing is decrypted or rewritten on the way, so
// it is as safe as the store, and the cluster's secret opens it. It has no catalog, so no cluster can run on it. In place of that,
// each backup has pages with the registry's keys at one revision, and a Summary. That is put last, so a backup is whole or absent.
//
// docs/backup.md says what is promised, and journal/backups.md has the reasons.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Only a destination has objects of these kinds. They are beyond store.MaxKind, since no store server ever gets one.
const (
	kindSummary   store.Kind = 17
	kindTurn      store.Kind = 18
	kindFlaw      store.Kind = 19
	kindBid       store.Kind = 20
	kindVictims   store.Kind = 21
	kindSparePack store.Kind = 22
	kindFloor     store.Kind = 23
)

// A backup's number is the Unix time at which it began. Its pages have that number, followed by pageBits of their own.
const pageBits = 16

// Summary describes one backup.
type Summary struct {
	// Name is when it began, in UTC.
	Name  string    `json:"name"`
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended"`
	registry.Contents
	// Packs counts those that it needs. Added is the size of those that it had to copy.
	Packs int   `json:"packs"`
	Added int64 `json:"added_bytes"`
	// Unsaved has the actors that were at work and could not be saved. The backup has their last checkpoints.
	Unsaved []string `json:"unsaved,omitempty"`
	// Damaged says of which actors and templates the store had no whole checkpoint.
	Damaged []string `json:"damaged,omitempty"`
	// LeftOut has each fallback that could not be read, and why. The backup is whole without them, and a restored actor lacks them.
	LeftOut map[string]string `json:"fallbacks_left_out,omitempty"`

	// Restore names the latest restore that the cluster had come from, if any.
	Restore string `json:"restore,omitempty"`
	// Held is set if that restore had not been released, as a drill never is.
	Held bool `json:"held,omitempty"`

	// These say which registry it has, at which revision, and in which pages.
	Cluster    string   `json:"cluster"`
	Generation uint64   `json:"generation"`
	Revision   int64    `json:"revision"`
	Pages      []uint64 `json:"pages"`
}

func (s Summary) lacksFallback(what string) bool { return s.LeftOut[what] != "" }

// Original stands for the name of a restore, in the backups of a cluster that has come from none.
const Original = "original"

// Line tells the backups of a cluster from those of its drills, and of the clusters that came before and after it.
func (s Summary) Line() string {
	if s.Restore == "" && s.Generation > leastLeap { // Restores before format 9 had no names.
		return "unnamed"
	}
	return cmp.Or(s.Restore, Original)
}

func nameOf(number uint64) string { return time.Unix(int64(number), 0).UTC().Format("20060102-150405") }

func (s Summary) object() store.Object {
	return store.Object{Kind: kindSummary, Number: s.Pages[0] >> pageBits}
}

// Destination is a folder or a bucket that holds the backups of one cluster.
type Destination struct {
	Store spared
	Key   *pack.Key
	// keys are those with which it was opened. A restored cluster has their secret.
	keys *trust.Keys
}

// Progress is how far a call has come. It may be read at any time.
type Progress struct {
	// Done and Total count checkpoints. Bytes counts what has been copied or checked.
	Done, Total, Bytes atomic.Int64
	// Unsaved counts the actors whose saves a new backup still waits for.
	Unsaved atomic.Int64
}

var errNoBackup = errors.New("it holds no backup: give the DEST of `torpor backup create`")

// Open returns the destination in a place, which must have been given a backup under this secret, or an earlier one.
func Open(ctx context.Context, place store.Scanner, keys *trust.Keys) (Destination, error) {
	st := spared{place}
	if _, err := listDestination(ctx, st); err != nil {
		return Destination{}, err
	}
	key, err := datakey.LoadEarlier(ctx, st, keys)
	if errors.Is(err, datakey.ErrNone) {
		err = errNoBackup
	}
	return Destination{st, key, keys}, err
}

// listDestination returns the objects of st, unless that is a cluster's store.
func listDestination(ctx context.Context, st store.Scanner) ([]store.Object, error) {
	objects, err := st.Objects(ctx)
	if len(ofKinds(objects, store.KindSnapshot, store.KindSegment, store.KindKeyProposal)) > 0 {
		return nil, errors.New("it is the store of a cluster: give backups a folder or a prefix of their own")
	}
	return objects, cmp.Or(err, store.CheckFormat(objects))
}

func ofKinds(objects []store.Object, kinds ...store.Kind) []store.Object {
	return slices.DeleteFunc(slices.Clone(objects), func(o store.Object) bool { return !slices.Contains(kinds, o.Kind) })
}

func (d Destination) catalog() catalog.Catalog { return catalog.Catalog{Store: d.Store, Key: d.Key} }

// List returns the backups, oldest first.
func (d Destination) List(ctx context.Context) ([]Summary, error) {
	objects, err := d.Store.Objects(ctx)
	all := []Summary{}
	for _, o := range ofKinds(objects, kindSummary) {
		s, readErr := d.readSummary(ctx, o)
		if readErr == nil {
			all = append(all, s)
		}
		err = errors.Join(err, readErr)
	}
	return all, err
}

// Find returns the backup of a name, or the newest if that is empty.
func (d Destination) Find(ctx context.Context, name string) (Summary, error) {
	objects, err := d.Store.Objects(ctx)
	if err != nil {
		return Summary{}, err
	}
	for _, o := range slices.Backward(ofKinds(objects, kindSummary)) {
		if name == "" || name == nameOf(o.Number) {
			return d.readSummary(ctx, o)
		}
	}
	if name == "" {
		return Summary{}, errNoBackup
	}
	return Summary{}, fmt.Errorf("there is no backup %q: see `torpor backup list`", name)
}

// FindToRestore is Find, but it does not choose a backup that seems to be a drill's: one of a restored cluster that
// had not been released, or beside which an older cluster has been backed up.
func (d Destination) FindToRestore(ctx context.Context, name string) (Summary, error) {
	s, err := d.Find(ctx, name)
	if err != nil || name != "" {
		return s, err
	}
	all, _ := d.List(ctx) // A summary that cannot be read must not stop the restore of another backup.
	for _, other := range slices.Backward(all) {
		if other.Restore < s.Restore && (s.Held || other.Name > s.Restore) {
			return s, fmt.Errorf("the newest backup, %s, may be that of a drill of the cluster of backup %s: choose with --backup",
				s.Name, other.Name)
		}
	}
	return s, nil
}

func (d Destination) readSummary(ctx context.Context, o store.Object) (s Summary, _ error) {
	_, err := store.ReadObject(ctx, d.Store, o, func(sealed []byte) error {
		text, err := datakey.Unseal(d.Key, o, sealed)
		return cmp.Or(err, json.Unmarshal(text, &s))
	})
	if err != nil {
		return s, fmt.Errorf("read backup %s: %w", nameOf(o.Number), err)
	}
	return s, nil
}

func (d Destination) putSummary(ctx context.Context, s Summary) error {
	return d.putSummaryAs(ctx, s.object(), s)
}

func (d Destination) putSummaryAs(ctx context.Context, o store.Object, s Summary) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return d.put(ctx, o, datakey.Seal(d.Key, o, text))
}

func (d Destination) put(ctx context.Context, o store.Object, payload []byte) error {
	return d.Store.Put(ctx, o.ID(), pack.Wrap(o.ID(), payload))
}

// checkpoints returns those that a backup's keys name, and counts its actors and templates.
func (d Destination) checkpoints(ctx context.Context, s Summary) (all []registry.Named, count registry.Contents, err error) {
	err = d.catalog().Pages(s.Pages)(ctx, func(c kv.Change) error {
		named, err := registry.NamedBy(c, &count)
		all = append(all, slices.DeleteFunc(named, func(n registry.Named) bool { return n.Root.IsZero() || s.lacksFallback(n.What) })...)
		return err
	})
	if err != nil {
		err = fmt.Errorf("read the registry of backup %s: %w", s.Name, err)
	}
	return all, count, err
}

// Check reads all that a backup needs, and says what is missing or damaged.
func (d Destination) Check(ctx context.Context, s Summary, p *Progress) (damaged []string, _ error) {
	return d.copyOut(ctx, s, newCopier(d.Store, nil, d.Key, p))
}

// copyOut gives c every checkpoint of a backup, and the sandbox builds.
func (d Destination) copyOut(ctx context.Context, s Summary, c *copier) (damaged []string, _ error) {
	all, _, err := d.checkpoints(ctx, s)
	if err == nil {
		err = c.copyAll(ctx, all)
	}
	if err == nil {
		err = c.copyBuilds(ctx, d.Store)
	}
	if err == nil {
		err = c.checkBuilds(ctx, d, all)
	}
	return c.takeDamage(), err
}
