package registry

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// backupLasts is how long garbage waits for a backup that shows no sign of life. A wrong clock can only make a backup fail.
const backupLasts = time.Minute

type backupState struct {
	// Copied is a revision. The backup has all that it needs of what was garbage by then. Zero stands for the backup's start.
	Copied int64
	Until  time.Time
}

// A BackupGuard keeps the collector from the packs that a backup has yet to copy.
type BackupGuard struct {
	r   *Registry
	key string
}

// GuardBackup has the collector keep whatever becomes garbage from now on. The caller must call Advance every few seconds.
func (gb Garbage) GuardBackup(ctx context.Context) (BackupGuard, error) {
	g := BackupGuard{r: gb.r, key: schema.BackupPrefix + rand.Text()}
	_, err := gb.r.Txn(ctx, kv.SetIfAbsent(g.key, string(kv.EncodeJSON(backupState{Until: time.Now().Add(backupLasts)}))))
	return g, err
}

// Advance shows that the backup is alive, and lets go of what was garbage at the revision copied.
func (g BackupGuard) Advance(ctx context.Context, copied int64) error {
	state := backupState{Copied: copied, Until: time.Now().Add(backupLasts)}
	resp, err := g.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Present(g.key)), Success: kv.Do(kv.Put(g.key, kv.EncodeJSON(state)))})
	if err == nil && !resp.Succeeded {
		return errors.New("the cluster has given up on this backup, because it was silent for a minute or its clock is behind: run it again")
	}
	return err
}

// End lets go of all garbage.
func (g BackupGuard) End(ctx context.Context) error {
	_, err := g.r.Run(ctx, kv.Del(g.key))
	return err
}

// FreeOfBackupsUpTo returns a revision whose garbage no backup needs, or ever will.
// While a backup is under way, that does not hold for packs that have been lent: whoever shares them may not have been copied yet.
func (gb Garbage) FreeOfBackupsUpTo(ctx context.Context) (revision int64, underWay bool, _ error) {
	resp, err := gb.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.BackupPrefix)))
	if err != nil {
		return 0, false, err
	}
	revision = resp.Header.Revision
	for _, row := range kv.All(resp, 0) {
		state, err := kv.DecodeJSON[backupState](row)
		if err == nil && time.Now().After(state.Until) {
			key := string(row.Key)
			_, err = gb.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Unchanged(key, row.ModRevision)), Success: kv.Do(kv.Del(key))})
		}
		if err != nil {
			return 0, false, err
		}
		revision = min(revision, max(state.Copied, row.CreateRevision))
		underWay = true
	}
	return revision, underWay, nil
}
