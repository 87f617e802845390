package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// An event is written in the same transaction as what it tells of, and stays until a webhook has taken it.
// So it is delivered at least once, and never for something that did not happen. An actor whose owners have no webhook writes none.

// Hook is a webhook as it is stored.
type Hook struct {
	actor.Webhook
	// ID names the webhook's events. It stays the same when the webhook is changed.
	ID string `json:"id"`
	// Salt is random. The secret that signs the requests follows from it and from the data key, and so is stored nowhere.
	Salt string `json:"salt"`
}

// hookIDSize is the length of every Hook.ID.
const hookIDSize = 16

func eventsOf(hookID string) schema.Span { return schema.Prefixed(schema.EventPrefix + hookID) }

func (h *Hook) removal() []*pb.RequestOp {
	if h == nil {
		return nil
	}
	return kv.Do(kv.DelSpan(eventsOf(h.ID)), kv.Del(schema.HookTroublePrefix+h.ID))
}

// announce returns the writes that queue an event for the admins' webhook, and for that of the actor's tenant. what may be empty, for none.
func (as Accounts) announce(what actor.EventType, rec actor.Record, l actor.Labelling) (ops []*pb.RequestOp) {
	if what == "" {
		return nil
	}
	owner := as.Of(rec.ID)
	for _, h := range []*Hook{as[""].Hook, owner.Hook} {
		if h == nil || !slices.Contains(h.Events, what) {
			continue
		}
		e := actor.Event{ID: "evt_" + strings.ToLower(rand.Text()), Type: what, Timestamp: time.Now().UTC()}
		e.Data = actor.EventData{ID: rec.ID, UID: rec.UID, Tenant: owner.Name, Template: rec.Template, Rollbacks: rec.Rollbacks, Labelling: l}
		e.Data.Usage = rec.UsageReport()
		ops = append(ops, kv.Put(eventsOf(h.ID).From+schema.BigEndian(uint64(e.Timestamp.UnixNano()))+e.ID, kv.EncodeJSON(e)))
	}
	return ops
}

// Events has the calls for webhooks, and for the events that wait for them.
type Events struct{ r *Registry }

// Events returns the calls for webhooks.
func (r *Registry) Events() Events { return Events{r} }

var errNoHook = actor.Errorf(actor.NotFound, "there is no webhook: set one with torpor webhook set")

// SetHook sets the webhook of a tenant, or of the admins if that is empty. Events that are waiting go to the new URL.
func (es Events) SetHook(ctx context.Context, tenant string, w actor.Webhook, newSecret bool) (h Hook, err error) {
	err = es.r.Tenants().change(ctx, tenant, func(a Account) ([]*pb.RequestOp, error) {
		if a.Name != tenant {
			return nil, noTenant(tenant)
		}
		h = *cmp.Or(a.Hook, &Hook{ID: rand.Text()[:hookIDSize]})
		h.Webhook = w
		if newSecret || h.Salt == "" {
			h.Salt = rand.Text()
		}
		a.Hook = &h
		return kv.Do(putAccount(a)), nil
	})
	return h, err
}

// DeleteHook removes a webhook, and the events that wait for it.
func (es Events) DeleteHook(ctx context.Context, tenant string) error {
	return es.r.Tenants().change(ctx, tenant, func(a Account) ([]*pb.RequestOp, error) {
		if a.Hook == nil {
			return nil, errNoHook
		}
		ops := a.Hook.removal()
		a.Hook = nil
		if tenant == "" {
			return append(ops, kv.Del(schema.TenantPrefix)), nil
		}
		return append(ops, putAccount(a)), nil
	})
}

// Status describes a webhook, which may be nil, and its deliveries.
func (es Events) Status(ctx context.Context, h *Hook) (s actor.WebhookStatus, err error) {
	if h == nil {
		return s, errNoHook
	}
	resp, err := es.r.Run(ctx, countOf(eventsOf(h.ID)), kv.Get(schema.HookTroublePrefix+h.ID))
	if err != nil {
		return s, err
	}
	s = actor.WebhookStatus{Webhook: h.Webhook, Pending: counted(resp, 0)}
	if row := kv.One(resp, 1); row != nil {
		s.WebhookTrouble, err = kv.DecodeJSON[actor.WebhookTrouble](row)
	}
	return s, err
}

// HooksWithEvents returns the ids of the webhooks for which events wait. It makes one read for each, and one more.
func (es Events) HooksWithEvents(ctx context.Context) (ids []string, _ error) {
	for rest := schema.Prefixed(schema.EventPrefix); ; {
		kvs, _, err := es.r.Peek(ctx, rest, 1)
		if err != nil || len(kvs) == 0 {
			return ids, err
		}
		id := string(kvs[0].Key[len(schema.EventPrefix):][:hookIDSize])
		ids = append(ids, id)
		rest.From = eventsOf(id).To
	}
}

// PendingEvent is an event that waits for a webhook.
type PendingEvent struct {
	ID   string
	Body []byte
	key  string
}

// Follows reports whether e comes after other in their webhook's queue. Every event follows the zero one.
func (e PendingEvent) Follows(other PendingEvent) bool { return e.key > other.key }

// Pending returns up to limit of a webhook's events that follow after, the oldest first. It returns only those that the store's
// catalog has, so that no rebuild undoes what a webhook was told.
func (es Events) Pending(ctx context.Context, hookID string, after PendingEvent, limit int) (events []PendingEvent, _ error) {
	index := eventsOf(hookID)
	kvs, _, err := es.r.Page(ctx, index.Beyond(max(after.key, index.From)), limit)
	if err != nil || len(kvs) == 0 {
		return nil, err
	}
	var latest int64
	for _, row := range kvs {
		events = append(events, PendingEvent{ID: string(row.Key[len(index.From+schema.BigEndian(0)):]), Body: row.Value, key: string(row.Key)})
		latest = max(latest, row.ModRevision)
	}
	return events, es.r.AwaitRecorded(ctx, latest)
}

// Delivered forgets events.
func (es Events) Delivered(ctx context.Context, events []PendingEvent) error {
	var ops []*pb.RequestOp
	for _, e := range events {
		ops = append(ops, kv.Del(e.key))
	}
	_, err := es.r.Run(ctx, kv.Folded(ops)...)
	return err
}

// NoteOutcome records why a webhook's deliveries fail, or that they no longer do. It gives up the oldest events beyond most.
func (es Events) NoteOutcome(ctx context.Context, h *Hook, failure string, most int64) error {
	for {
		s, err := es.Status(ctx, h)
		if err != nil || s.Failure == failure && s.Pending <= most {
			return err
		}
		s.Failure = failure
		var ops []*pb.RequestOp
		if s.Pending > most {
			oldest, _, err := es.r.Page(ctx, eventsOf(h.ID), int(min(s.Pending-most, kv.KeysPerPage)))
			if err != nil || len(oldest) == 0 {
				return err
			}
			s.Dropped += int64(len(oldest))
			ops = kv.Do(kv.DelSpan(schema.Span{From: eventsOf(h.ID).From, To: only(string(oldest[len(oldest)-1].Key)).To}))
		}
		if _, err := es.r.Run(ctx, append(ops, kv.Put(schema.HookTroublePrefix+h.ID, kv.EncodeJSON(s.WebhookTrouble)))...); err != nil {
			return err
		}
	}
}

// DropIfDeleted forgets the events of a webhook that no account has. A node may have queued them just after its deletion.
func (es Events) DropIfDeleted(ctx context.Context, hookID string) error {
	exists := false
	err := es.r.eachAt(ctx, schema.Prefixed(schema.TenantPrefix), 0, func(row *mvccpb.KeyValue) error {
		a, err := kv.DecodeJSON[Account](row)
		exists = exists || a.Hook != nil && a.Hook.ID == hookID
		return err
	})
	if err == nil && !exists {
		_, err = es.r.Run(ctx, (&Hook{ID: hookID}).removal()...)
	}
	return err
}
