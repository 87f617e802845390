package e2b

import (
	"testing"
	"testing/synctest"
	"time"
)

// A guest that says in turn that it is idle and that it is not is never parked. Each "idle" is a read of the registry.
func TestAGuestsKeepalivesDoNotFloodTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := &stream{visit: &visit{Server: &Server{}}}, time.Now()
		for i := range 200 {
			if err := s.mayRest(t.Context(), i%2 == 0); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < 99*pollEvery {
			t.Errorf("100 reads in %v", took)
		}
	})
}
