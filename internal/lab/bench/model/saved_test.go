package model

import (
	"math/rand/v2"
	"testing"
)

func TestARestoredModelGoesOnWhereItWasSaved(t *testing.T) {
	t.Parallel()
	m, guest := newPair()
	for range 20 {
		req := m.Next()
		if err := m.Check(req.ID, guest.work(req)); err != nil {
			t.Fatal(err)
		}
		m = Restore(m.Save(), rand.New(rand.NewPCG(uint64(req.ID), 0)))
	}
	if err := m.CheckAudit(guest.audit()); err != nil {
		t.Error(err)
	}
}
