package store_test

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func init() {
	for _, variable := range BucketEnv {
		name, value, _ := strings.Cut(variable, "=")
		os.Setenv(name, value)
	}
}

// stocked is a bucket with one pack and one object in it.
type stocked struct {
	*Bucket
	st     *store.S3
	id     actor.PackID
	data   []byte
	object store.Object
}

func stock(t *testing.T) stocked {
	b := stocked{Bucket: NewBucket(t), id: NewID(), object: store.Object{Kind: store.KindSegment, Number: 7}}
	b.st = open(t, b.URL).(*store.S3)
	b.data = Pack(b.id, 20000)
	Must(t, b.st.Put(t.Context(), b.id, b.data))
	Must(t, store.PutObject(t.Context(), b.st, b.object, []byte("payload")))
	return b
}

// read reads a range, and checks it as a reader of frames does.
func (b stocked) read(t *testing.T, off, n int) error {
	want := b.data
	if n >= 0 {
		want = want[off : off+n]
	}
	got, err := b.st.Read(t.Context(), b.id, off, n, func(data []byte) error {
		defer clear(data[:min(len(data), 1)]) // A check may change the bytes.
		if !bytes.Equal(data, want) {
			return errors.New("wrong bytes")
		}
		return nil
	})
	if err == nil && !bytes.Equal(got[1:], want[1:]) {
		t.Errorf("a read of %d at %d has returned other bytes", n, off)
	}
	return err
}

var someRanges = []store.Range{{Off: 0, N: -1}, {Off: 0, N: 20}, {Off: 10, N: 20}, {Off: 5000, N: 9000}, {Off: 19990, N: 10}}

// ofObjects applies a front only to the calls that name a key. So listings still come from the service.
func ofObjects(front Front) Front {
	return func(w http.ResponseWriter, r *http.Request, service http.Handler) {
		if KeyOf(r) == "" {
			service.ServeHTTP(w, r)
		} else {
			front(w, r, service)
		}
	}
}

func misleadingFronts() map[string]Front {
	fronts := map[string]Front{
		"cut bodies": Rewrites(func(_ http.Header, body []byte) []byte { return body[:len(body)/2] }),
		"cut bodies that end cleanly": Rewrites(func(header http.Header, body []byte) []byte {
			header.Del("Content-Length")
			return body[:len(body)/2]
		}),
		"S3's own 416": Answers(http.StatusRequestedRangeNotSatisfiable, "<Error><Code>InvalidRange</Code></Error>"),
		"noise": Rewrites(func(header http.Header, body []byte) []byte {
			for i := range body {
				body[i] = byte(rand.N(256))
			}
			return body
		}),
		"another range": func(w http.ResponseWriter, r *http.Request, service http.Handler) {
			r.Header.Set("Range", "bytes=1-100")
			service.ServeHTTP(w, r)
		},
	}
	maps.Copy(fronts, Outages)
	for name, front := range maps.Clone(fronts) {
		fronts[name+", but for listings"] = ofObjects(front)
	}
	for name, edit := range map[string][2]string{
		"a listing that has lost a row": {`<Contents>.*</Contents>`, ""},
		"a listing of another prefix":   {`<Prefix>.*</Contents>`, "<Prefix>other/</Prefix>"},
		"a listing with garbled keys":   {`<Key>team`, "<Key>maet"},
		"a listing with no end":         {`</ListBucketResult>`, ""},
	} {
		fronts[name] = Rewrites(func(header http.Header, body []byte) []byte {
			header.Del("Content-Length")
			return regexp.MustCompile(edit[0]).ReplaceAll(body, []byte(edit[1]))
		})
	}
	return fronts
}

// Each call may fail, or give the true answer. All that act on a store go through these calls.
func TestNoAnswerOnTheWayToABucketIsTakenForAFactAboutItsData(t *testing.T) {
	t.Parallel()
	calls := map[string]func(t *testing.T, b stocked) (misled bool){
		"Read": func(t *testing.T, b stocked) (misled bool) {
			for _, r := range someRanges {
				misled = misled || isVerdict(b.read(t, r.Off, r.N))
			}
			return misled
		},
		"Copies": func(t *testing.T, b stocked) bool {
			n, err := b.st.Copies(t.Context(), b.id, Check(b.id))
			return n != 1 && err == nil
		},
		"HasObject": func(t *testing.T, b stocked) bool {
			has, err := store.HasObject(t.Context(), b.st, b.object)
			hasOther, otherErr := store.HasObject(t.Context(), b.st, store.Object{Kind: store.KindClosure})
			return !has && err == nil || hasOther && otherErr == nil
		},
		"Objects": func(t *testing.T, b stocked) bool {
			objects, err := b.st.Objects(t.Context())
			return len(objects) != 1 && err == nil
		},
		"HasPacks": func(t *testing.T, b stocked) bool {
			has, err := b.st.HasPacks(t.Context())
			return !has && err == nil
		},
		"Put": func(t *testing.T, b stocked) bool {
			id := NewID()
			err := b.st.Put(t.Context(), id, Pack(id, 200))
			b.SetFront(nil)
			_, readErr := b.st.Read(t.Context(), id, 0, -1, Check(id))
			return err == nil && readErr != nil || b.st.Contested() != nil
		},
		"a repeat of a Put": func(t *testing.T, b stocked) bool {
			b.st.Put(t.Context(), b.id, b.data)
			return b.st.Contested() != nil
		},
		"Delete": func(t *testing.T, b stocked) bool {
			found, err := b.st.Delete(t.Context(), b.id)
			b.SetFront(nil)
			return err == nil && (!found || b.read(t, 0, -1) == nil)
		},
		"CheckPuts": func(t *testing.T, b stocked) bool {
			return errors.Is(b.st.CheckPuts(t.Context()), store.ErrUnconditional)
		},
	}
	// The library waits between its tries, so all the cases run at once, and not only as many as t.Parallel allows.
	var cases sync.WaitGroup
	for name, front := range misleadingFronts() {
		for call, isMisled := range calls {
			b := stock(t)
			b.SetFront(front)
			cases.Go(func() {
				if isMisled(t, b) {
					t.Errorf("%s was misled by %s", call, name)
				}
			})
		}
	}
	cases.Wait()
}

func isVerdict(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}

// listsOnlyThePrefix is what a key that is limited to "team/" meets.
func listsOnlyThePrefix(w http.ResponseWriter, r *http.Request, service http.Handler) {
	if KeyOf(r) == "" && !strings.HasPrefix(r.URL.Query().Get("prefix"), "team/") {
		Refuse(w, http.StatusForbidden, "AccessDenied")
		return
	}
	Rewrites(func(header http.Header, body []byte) []byte {
		header.Del("Content-Length")
		return bytes.ReplaceAll(body, []byte(">NoSuchKey<"), []byte(">AccessDenied<"))
	})(w, r, service)
}

func TestABucketKeepsTheContractBehindAnyHonestFront(t *testing.T) {
	t.Parallel()
	for name, front := range map[string]Front{
		"none":                      nil,
		"answers in chunks":         InChunks,
		"ranges are ignored":        IgnoresHeader("Range"),
		"a key for only the prefix": listsOnlyThePrefix,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := NewBucket(t)
			b.SetFront(front)
			testContract(t, open(t, b.URL), 1)
		})
	}
}

func TestRealDamageInABucketIsStillCalledDamage(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func([]byte) []byte{
		"zeros":   func(data []byte) []byte { return make([]byte, len(data)) },
		"cut":     func(data []byte) []byte { return data[:15] },
		"emptied": func([]byte) []byte { return nil },
	} {
		b := stock(t)
		b.Edit(func(objects map[string][]byte) { objects["team/"+store.Name(b.id)] = spoil(b.data) })
		for _, r := range someRanges {
			if err := b.read(t, r.Off, r.N); !errors.Is(err, actor.ErrDamaged) {
				t.Errorf("%s, %v: %v", name, r, err)
			}
		}
	}
}

func TestAServiceThatIgnoresIfNoneMatchIsRefused(t *testing.T) {
	t.Parallel()
	b := stock(t)
	for range 2 {
		Must(t, b.st.CheckPuts(t.Context()))
	}
	b.SetFront(IgnoresHeader("If-None-Match"))
	if err := b.st.CheckPuts(t.Context()); !errors.Is(err, store.ErrUnconditional) {
		t.Errorf("the check says: %v", err)
	}
}

func TestABucketThatCannotBeOpenedIsRefusedWithTheCause(t *testing.T) {
	t.Parallel()
	b := NewBucket(t)
	for _, c := range []struct {
		suffix string
		front  Front
		want   string
	}{
		{"/storage/s3", nil, "the path /storage/s3"},
		{"&endpiont=x", nil, `"endpiont"`},
		{"", Outages["no such bucket"], "does not exist"},
		{"", Outages["a plain 404"], "no such route"},
		{"", Outages["a page with 200"], "maintenance"},
	} {
		b.SetFront(c.front)
		if _, err := store.Find(t.Context(), b.URL+c.suffix); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("the error should mention %s: %v", c.want, err)
		}
	}
}
