package sim

import (
	"testing"
	"time"
)

func TestCellsShareTheLoadByWholeTenants(t *testing.T) {
	cell := Target("steady")
	cell.Length = 10 * time.Second
	cell.Nodes = 4
	cell.Workers = 30
	cell.Active = 550
	cell.Rate = 6
	r, err := RunCells(t.Context(), cell, 2, 3)
	if err != nil {
		t.Fatal(err)
	}
	// The first tenant has 6 parts in 11, and the other two share a cell.
	first, second := r.Cells[0], r.Cells[1]
	if first.Active != 600 || second.Active != 500 || r.All.Active != 1100 {
		t.Errorf("the cells have %d and %d of %d active actors", first.Active, second.Active, r.All.Active)
	}
	all := r.All.Wakes
	if second.Wakes.Requests == 0 || all.Requests != first.Wakes.Requests+second.Wakes.Requests || all.Unserved+r.All.Violations > 0 {
		t.Errorf("the report is %+v", r)
	}
}
