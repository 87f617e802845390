package kv_test

import (
	"context"
	"reflect"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
)

var (
	keys = must(trust.New("a secret for tests only"))
	ann  = actor.Holder{Node: "ann", Boot: 1}
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func first[T, U any](v T, _ U, err error) T { return must(v, err) }

func equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s is %+v, want %+v", what, got, want)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func dial(t *testing.T, addrs ...string) *registry.Registry {
	r := must(registry.Connect(t.Context(), addrs, keys, "", nil))
	t.Cleanup(func() { r.Close() })
	return r
}

// start returns a client of a registry of one that has the template "box".
func start(t *testing.T) (*registry.Registry, context.Context) {
	t.Parallel()
	r := dial(t, startMember(t))
	uid := must(r.Templates().Begin(t.Context(), "box", ann))
	check(r.Templates().Commit(t.Context(), actor.Template{Name: "box", UID: uid, Spec: actor.Spec{Port: 80}, Root: rootAt(uid, 1, 0)}, nil))
	return r, t.Context()
}

func rootAt(owner actor.UID, fence actor.Fence, n uint32) actor.Root {
	return actor.Root{Pack: actor.PackID{Owner: owner, Fence: fence, N: n}, Offset: 7, Length: 9, Sum: [16]byte{1}}
}

func join(t *testing.T, r *registry.Registry, h actor.Holder) *registry.Session {
	return must(r.Nodes().Join(t.Context(), actor.Node{Holder: h}, time.Minute))
}

func activate(t *testing.T, r *registry.Registry, id actor.ID, h actor.Holder) actor.Record {
	return first(r.Steps().Apply(t.Context(), ownership.Activate(first(r.Actors().Create(t.Context(), id, "box")), h)))
}

func deliver(rec actor.Record, key byte) ownership.Step {
	return ownership.Deliver(rec, actor.Entry{Key: [16]byte{key}, Seq: rec.Seq + 1, Epoch: rec.Epoch})
}

// startMember returns the address of a registry of one.
func startMember(t *testing.T) string {
	m := must(server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: keys}))
	t.Cleanup(func() { check(m.Close()) })
	return m.Addr()
}
