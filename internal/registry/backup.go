package registry

import (
	"bufio"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lease"
	"github.com/torpor-dev/torpor/internal/trust"
)

// A backup is one gzip stream, with this comment and its time in the header. It holds
// etcd's KeyValue messages, each after its length, and then one with no key.
const backupComment = "torpor registry backup 1"

// backupOrder lets a backup take its time while the cluster runs. Notes come before
// records, so none dooms a pack of a head in the backup. Templates come after
// them, so one that is missing was deleted, and so were its actors.
var backupOrder = []string{garbagePrefix, recordPrefix, entryPrefix, lostPrefix, templatePrefix, agreedPrefix, storePrefix, floorKey}

// Contents counts what a backup holds.
type Contents struct {
	Taken     time.Time `json:"taken"`
	Actors    int       `json:"actors"`
	Templates int       `json:"templates"`
}

// Backup writes each actor and template as it was at some moment during the call.
func (r *Registry) Backup(ctx context.Context, w io.Writer) (Contents, error) {
	c := Contents{Taken: time.Now()}
	z := gzip.NewWriter(w)
	z.Comment, z.ModTime = backupComment, c.Taken
	for _, prefix := range backupOrder {
		for s, more := prefixed(prefix), true; more; {
			var kvs []*mvccpb.KeyValue
			var err error
			if kvs, more, err = r.page(ctx, s, 5000); err != nil {
				return c, err
			}
			for _, kv := range kvs {
				if _, err := protodelim.MarshalTo(z, &mvccpb.KeyValue{Key: kv.Key, Value: kv.Value}); err != nil {
					return c, err
				}
				s = s.beyond(string(kv.Key))
			}
			switch prefix {
			case recordPrefix:
				c.Actors += len(kvs)
			case templatePrefix:
				c.Templates += len(kvs)
			}
		}
	}
	// The pages did not check that they all came from one registry.
	if _, err := r.read(ctx, get(identityKey)); err != nil {
		return c, err
	}
	if _, err := protodelim.MarshalTo(z, &mvccpb.KeyValue{}); err != nil {
		return c, err
	}
	return c, z.Close()
}

// readBackup calls fn with each key's prefix, and returns the backup's time once all of it has proved sound.
func readBackup(file io.ReadSeeker, fn func(prefix string, kv *mvccpb.KeyValue) error) (time.Time, error) {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return time.Time{}, err
	}
	z, err := gzip.NewReader(file)
	if err != nil || z.Comment != backupComment {
		return time.Time{}, errors.New("the file is not a backup of a registry")
	}
	for in := bufio.NewReader(z); ; {
		kv := new(mvccpb.KeyValue)
		err := protodelim.UnmarshalOptions{MaxSize: 16 << 20}.UnmarshalFrom(in, kv)
		if err == nil && len(kv.Key) == 0 {
			if _, err = io.Copy(io.Discard, in); err == nil { // reaches the checksum
				return z.ModTime, nil
			}
		}
		if err != nil {
			return time.Time{}, fmt.Errorf("the backup is damaged: %w", err)
		}
		if err := fn(string(kv.Key[:min(2, len(kv.Key))]), kv); err != nil {
			return time.Time{}, err
		}
	}
}

// Restore fills a registry that has no actors or templates from a backup. Every
// actor is rolled back, and its counters leap past any that it can have reached
// since. Clients that were connected get ErrReplaced. See docs/registry.md.
func Restore(ctx context.Context, addrs []string, keys *trust.Keys, file io.ReadSeeker) (Contents, error) {
	plan, err := planRestore(file, time.Now())
	if err != nil {
		return Contents{}, err
	}
	r, err := connect(ctx, addrs, keys, "", nil)
	if err != nil {
		return Contents{}, err
	}
	defer r.Close()

	var mustBeEmpty []*pb.Compare
	if !strings.HasPrefix(r.identity, restoring) {
		mustBeEmpty = when(empty(prefixed(templatePrefix))) // no actor is without one
	}
	wipe := do(delSpan(span{"\x00", identityKey}), delSpan(span{identityKey + "\x00", "\xff"}))
	if err := r.become(ctx, restoring+rand.Text(), mustBeEmpty, wipe); err != nil {
		return Contents{}, err
	}
	load := &pb.TxnRequest{}
	size := 0
	flush := func() error {
		_, err := r.txn(ctx, load)
		load, size = &pb.TxnRequest{}, 0
		return err
	}
	if _, err := readBackup(file, func(prefix string, kv *mvccpb.KeyValue) error {
		ops, err := plan.restore(prefix, kv)
		load.Success, size = append(load.Success, ops...), size+len(kv.Value)
		if err == nil && (len(load.Success) >= 120 || size >= maxBatchBytes) {
			err = flush()
		}
		return err
	}); err != nil {
		return Contents{}, err
	}
	if err := flush(); err != nil {
		return Contents{}, err
	}
	return plan.Contents, r.become(ctx, rand.Text(), nil, do(put(floorKey, []byte(be64(plan.floor)))))
}

// become changes the registry's identity, which disarms every transaction made for the last one.
func (r *Registry) become(ctx context.Context, identity string, conditions []*pb.Compare, ops []*pb.RequestOp) error {
	resp, err := r.pool.txn(ctx, &pb.TxnRequest{
		Compare: append(conditions, valueIs(identityKey, r.identity)),
		Success: append(ops, put(identityKey, []byte(identity))),
		Failure: do(get(identityKey)),
	})
	switch {
	case err != nil:
		return err
	case resp.Succeeded || string(one(resp, 0).GetValue()) == identity:
		r.identity = identity
		return nil
	case string(one(resp, 0).GetValue()) != r.identity:
		return errors.New("another restore has taken over")
	}
	return errors.New("the registry is not empty: stop its members, move their folders aside, start them again, and then restore")
}

type restorePlan struct {
	Contents
	// floor is the time in microseconds. No counter rises that fast, so it is above all that was given out before,
	// even by an earlier restore of the same backup. It stays exact in a JSON number until the year 2255.
	floor    uint64
	families map[family]bool
	actors   map[actor.UID]bool
}

// planRestore checks all of a backup, before anything is changed.
func planRestore(file io.ReadSeeker, now time.Time) (*restorePlan, error) {
	p := &restorePlan{floor: uint64(max(0, now.UnixMicro())), families: map[family]bool{}, actors: map[actor.UID]bool{}}
	var highest uint64
	var err error
	p.Taken, err = readBackup(file, func(prefix string, kv *mvccpb.KeyValue) error {
		switch {
		case prefix == templatePrefix:
			t, err := decodeTemplate(kv)
			p.families[familyOf(t.UID)] = true
			return err
		case prefix == recordPrefix:
			rec, err := decodeRecord(kv)
			highest = max(highest, uint64(rec.Fence), uint64(rec.Epoch), uint64(rec.Seq), rec.Rollbacks)
			return err
		case prefix == floorKey && len(kv.Value) == 8:
			highest = max(highest, binary.BigEndian.Uint64(kv.Value))
		}
		return nil
	})
	if err == nil && (now.Before(p.Taken) || p.floor <= highest) {
		err = fmt.Errorf("this machine's clock is behind the backup, which is from %s: set the clock", p.Taken.UTC().Format(time.RFC3339))
	}
	return p, err
}

func (p *restorePlan) restore(prefix string, kv *mvccpb.KeyValue) ([]*pb.RequestOp, error) {
	key := string(kv.Key)
	switch prefix {
	case recordPrefix:
		rec, err := decodeRecord(kv)
		if err != nil || !p.families[familyOf(rec.UID)] {
			return nil, err
		}
		p.Actors++
		p.actors[rec.UID] = true
		return do(put(key, encodeRecord(lease.Restore(rec, p.floor), stamp{})), put(userKey(rec.UID), []byte(rec.ID))), nil
	case templatePrefix:
		t, err := decodeTemplate(kv)
		p.Templates++
		return do(put(key, kv.Value), put(ownerKey(t.UID), []byte(t.Name))), err
	case entryPrefix, lostPrefix:
		var owner actor.UID
		if copy(owner[:], key[len(prefix):]); !p.actors[owner] {
			return nil, nil
		}
	case garbagePrefix:
		// Revisions start again, and a new note must not take an old one's key.
		key += "r"
	}
	return do(put(key, kv.Value)), nil
}
