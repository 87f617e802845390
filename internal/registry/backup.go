package registry

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A backup is one gzip stream, with this comment and its time in the header. It holds
// etcd's KeyValue messages, each after its length, and then one with no key.
const backupComment = "torpor registry backup 1"

// madeMeanwhile is the Version of a pin that is younger than the backup's start.
const madeMeanwhile = 1

// backupOrder lets a backup take its time while the cluster runs. Notes come before
// records, so none dooms a pack of a head in the backup. Templates come after
// them, so one that is missing was deleted, and so were its actors. The same goes for pins and their holders.
var backupOrder = []string{garbagePrefix, recordPrefix, entryPrefix, lostPrefix, agendaPrefix, workspacePrefix, templatePrefix, pinPrefix, agreedPrefix, storePrefix, floorKey, clockKey}

// Contents counts what a backup holds.
type Contents struct {
	Taken     time.Time `json:"taken"`
	Actors    int       `json:"actors"`
	Templates int       `json:"templates"`

	// These are set by a restore. Advanced counts the actors that have a newer checkpoint than the
	// backup knew of. Found names those that were made since, whose own ids are lost.
	Advanced int        `json:"advanced,omitempty"`
	Found    []actor.ID `json:"found,omitempty"`
}

// Backup writes each actor and template as it was at some moment during the call.
func (r *Registry) Backup(ctx context.Context, w io.Writer) (Contents, error) {
	c := Contents{Taken: time.Now()}
	z := gzip.NewWriter(w)
	z.Comment, z.ModTime = backupComment, c.Taken
	began, err := r.read(ctx, get(identityKey))
	if err != nil {
		return c, err
	}
	for _, prefix := range backupOrder {
		for s, more := prefixed(prefix), true; more; {
			var kvs []*mvccpb.KeyValue
			var err error
			if kvs, more, err = r.page(ctx, s, 5000); err != nil {
				return c, err
			}
			for _, kv := range kvs {
				saved := &mvccpb.KeyValue{Key: kv.Key, Value: kv.Value}
				if prefix == pinPrefix && kv.CreateRevision > began.Header.Revision {
					saved.Version = madeMeanwhile
				}
				if _, err := protodelim.MarshalTo(z, saved); err != nil {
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
