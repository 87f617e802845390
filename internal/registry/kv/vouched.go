package kv

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A node that has just started knows none of the members' processes, and so cannot tell whether they have all restarted.
// So those who have checked the registry write down the processes that it had. Members that are given old disks come back
// as new processes, which no row names.

// Voucher writes down members' processes. It is not safe for concurrent use.
type Voucher struct {
	r       *Client
	written map[string]bool
}

// NewVoucher returns a Voucher that has written nothing.
func (r *Client) NewVoucher() *Voucher { return &Voucher{r: r, written: map[string]bool{}} }

// VouchForChecked writes down the processes that this client knows to have passed a check. It makes no call unless one is new.
func (v *Voucher) VouchForChecked(ctx context.Context) error {
	return v.write(ctx, v.r.pool.contact.checkedProcesses())
}

// VouchForAll writes down every process that answers.
//
// Preconditions: this client has just rebuilt the registry, so its calls fail on any disk from before that.
func (v *Voucher) VouchForAll(ctx context.Context) error {
	return v.write(ctx, slices.Collect(v.r.askMembers(ctx)))
}

func (v *Voucher) write(ctx context.Context, processes []string) error {
	for _, process := range processes {
		if v.written[process] {
			continue
		}
		if _, err := v.r.Txn(ctx, SetIfAbsent(schema.VouchedPrefix+process, "")); err != nil {
			return err
		}
		v.written[process] = true
	}
	return nil
}

// IsVouchedFor is like MemberHasLasted, but takes the word of any client that has checked the registry.
func (r *Client) IsVouchedFor(ctx context.Context) bool {
	for process := range r.askMembers(ctx) {
		if r.pool.contact.wasChecked(process) {
			return true
		}
		resp, err := r.Run(EvenInDoubt(ctx), Get(schema.VouchedPrefix+process))
		if err == nil && One(resp, 0) != nil {
			return true
		}
	}
	return false
}

// checkedProcesses returns those for which wasChecked holds.
func (t *contact) checkedProcesses() (processes []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for process, losses := range t.firstHeard {
		if losses <= t.checked {
			processes = append(processes, process)
		}
	}
	return processes
}
