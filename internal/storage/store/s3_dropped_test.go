package store_test

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAPutThatABucketDropsFails(t *testing.T) {
	b := NewBucket(t)
	st, err := store.NewS3(t.Context(), b.URL)
	Must(t, err)
	st.TakesSaves = true
	id := NewID()
	b.SetFront(func(w http.ResponseWriter, r *http.Request, service http.Handler) {
		if r.Method != http.MethodPut || KeyOf(r) != "team/"+store.Name(id) {
			service.ServeHTTP(w, r)
			return
		}
		io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"1"`)
	})
	if err := st.Put(t.Context(), id, Pack(id, 1000)); err == nil || errors.Is(err, store.ErrNotFound) {
		t.Errorf("the put gives: %v", err)
	}
	b.SetFront(nil)
	Must(t, st.Put(t.Context(), id, Pack(id, 1000)))
}
