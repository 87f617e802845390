package registry

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Token is the note that a token was issued. The token itself is stored nowhere.
type Token struct {
	Grant   token.Grant
	Note    string
	Created time.Time
}

// Tokens has the calls that list and revoke bearer tokens. It implements token.Registry.
type Tokens struct{ r *Registry }

// Tokens returns the calls for bearer tokens.
func (r *Registry) Tokens() Tokens { return Tokens{r} }

// Identity names the cluster whose tokens these are.
func (ts Tokens) Identity() string { return ts.r.Identity() }

// machineTime is what one machine's clock has said.
type machineTime struct {
	Machine string
	Time    time.Time
	// Nodes that call themselves different machines may share a clock. Those of `torpor up` have one Host, and containers have one Kernel.
	Host, Kernel string
}

func newMachineTime(machine string) machineTime {
	// Whatever cannot be read stays empty, and then two clocks can only be taken for one, which is safe.
	host, _ := os.Hostname()
	kernel, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return machineTime{Machine: machine, Time: time.Now(), Host: host, Kernel: strings.TrimSpace(string(kernel))}
}

func (t machineTime) mayShareClock(other machineTime) bool {
	return t.Machine == other.Machine || t.Host == other.Host || t.Kernel == other.Kernel
}

// forgetExpired returns the writes that keep the list of tokens from growing with the cluster's age.
// A token that is forgotten can no longer be revoked, so the clocks of two machines must agree that it has expired.
// A revocation is never forgotten. Only a router's own clock would then refuse its token, and that clock may be slow.
func (ts Tokens) forgetExpired(ctx context.Context) ([]*pb.RequestOp, error) {
	machine, _ := os.Hostname() // A router that is no node's has no other name for it.
	if s := ts.r.session.Load(); s != nil {
		machine = s.node.Machine
	}
	resp, err := ts.r.Read(ctx, kv.Get(schema.TokenTimeKey))
	if err != nil {
		return nil, err
	}
	own := newMachineTime(machine)
	ops := kv.Do(kv.Put(schema.TokenTimeKey, kv.EncodeJSON(own)))
	if kv.One(resp, 0) == nil {
		return ops, nil
	}
	other, err := kv.DecodeJSON[machineTime](kv.One(resp, 0))
	if err != nil || own.mayShareClock(other) {
		return ops, err
	}
	horizon := min(token.ForgetHorizon(own.Time), token.ForgetHorizon(other.Time))
	return append(ops, kv.DelSpan(schema.Span{From: schema.TokenPrefix, To: schema.TokenPrefix + horizon})), nil
}

// Put notes a token, so that it can be listed and revoked.
func (ts Tokens) Put(ctx context.Context, t Token) error {
	if err := ts.r.CheckRoom(); err != nil {
		return err
	}
	id := t.Grant.ID()
	forget, err := ts.forgetExpired(ctx)
	if err != nil {
		return err
	}
	index, err := ts.indexForTenant(ctx, t.Grant)
	if err != nil {
		return err
	}
	resp, err := ts.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Absent(schema.TokenPrefix+id), kv.Absent(schema.RevokedPrefix+id)),
		Success: slices.Concat(forget, index, kv.Do(kv.Put(schema.TokenPrefix+id, kv.EncodeJSON(t)))),
	})
	if err != nil {
		return err
	}
	return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
}

// List returns up to limit tokens whose ids follow after. Some may have expired, or descend from one that is revoked.
func (ts Tokens) List(ctx context.Context, after string, limit int) (tokens []Token, more bool, err error) {
	kvs, more, err := ts.r.Page(ctx, schema.Prefixed(schema.TokenPrefix).Beyond(schema.TokenPrefix+after), limit)
	if err != nil {
		return nil, false, err
	}
	tokens, err = kv.DecodeAll(kvs, kv.DecodeJSON[Token])
	return tokens, more, err
}

// Lists reports whether List has a token, and whether the registry has ever been rebuilt or restored.
func (ts Tokens) Lists(ctx context.Context, id string) (listed, rebuilt bool, err error) {
	resp, err := ts.r.Read(ctx, kv.Get(schema.TokenPrefix+id), kv.Get(schema.GenerationKey))
	if err != nil {
		return false, false, err
	}
	return kv.One(resp, 0) != nil, string(kv.One(resp, 1).GetValue()) > schema.BigEndian(1), nil
}

// Created returns when a token was issued, or the zero time if List does not have it.
func (ts Tokens) Created(ctx context.Context, id string) (time.Time, error) {
	resp, err := ts.r.Read(ctx, kv.Get(schema.TokenPrefix+id))
	if err != nil || kv.One(resp, 0) == nil {
		return time.Time{}, err
	}
	t, err := kv.DecodeJSON[Token](kv.One(resp, 0))
	return t.Created, err
}

// Revoke revokes a token. It succeeds too if the token has been revoked before.
func (ts Tokens) Revoke(ctx context.Context, id string) error {
	resp, err := ts.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Present(schema.TokenPrefix + id)),
		Success: kv.Do(kv.Del(schema.TokenPrefix+id), kv.Put(schema.RevokedPrefix+id, nil), kv.Put(schema.RevokedChangedKey, nil)),
		Failure: kv.Do(kv.Get(schema.RevokedPrefix + id)),
	})
	if err != nil {
		return err
	}
	if !resp.Succeeded && kv.One(resp, 0) == nil {
		return actor.Errorf(actor.NotFound, "there is no token with the id %.40q: see torpor token list", id)
	}
	return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
}

// Revoked returns the ids that were revoked after a revision, and a revision up to which that is all of them.
// If there are none, it reads only one key.
func (ts Tokens) Revoked(ctx context.Context, after int64) (ids []string, upTo int64, err error) {
	resp, err := ts.r.Read(ctx, kv.Get(schema.RevokedChangedKey))
	if err != nil {
		return nil, 0, err
	}
	upTo = kv.One(resp, 0).GetModRevision()
	if upTo <= after {
		return nil, after, nil
	}
	kvs, err := ts.revocationsAfter(ctx, after)
	if err != nil {
		return nil, 0, err
	}
	for _, row := range kvs {
		ids = append(ids, strings.TrimPrefix(string(row.Key), schema.RevokedPrefix))
	}
	return ids, upTo, nil
}

// revocationsAfter reads the recent revocations in one call. It reads all of them, which may be many, by pages.
func (ts Tokens) revocationsAfter(ctx context.Context, revision int64) ([]*mvccpb.KeyValue, error) {
	rest := schema.Prefixed(schema.RevokedPrefix)
	if revision > 0 {
		recent := kv.GetSpan(rest)
		recent.GetRequestRange().MinModRevision = revision + 1
		resp, err := ts.r.Run(ctx, recent)
		if err != nil {
			return nil, err
		}
		return kv.All(resp, 0), nil
	}
	var kvs []*mvccpb.KeyValue
	for {
		page, more, err := ts.r.Page(ctx, rest, kv.KeysPerPage)
		if err != nil {
			return nil, err
		}
		kvs = append(kvs, page...)
		if !more {
			return kvs, nil
		}
		rest = rest.Beyond(string(page[len(page)-1].Key))
	}
}
