package actor

import (
	"cmp"
	"slices"
)

// Limits are an actor's own limits, which take the place of its template's. A number that is zero leaves the template's in force.
type Limits struct {
	Memory int64 // bytes
	Disk   int64 // bytes
	CPUs   float64
	// AllowEgress is as in Spec, and counts only if SetsEgress is set. An empty list then allows nothing.
	// In a record, both lists may refer to the template's, so read them through With.
	AllowEgress []string
	SetsEgress  bool
	// EgressHeaders is as in Spec, and counts only if SetsHeaders is set.
	EgressHeaders []EgressHeader
	SetsHeaders   bool
	// Privileged is as in Spec, and counts only if SetsPrivileged is set.
	Privileged     bool `json:",omitzero"`
	SetsPrivileged bool `json:",omitzero"`
}

// IsZero reports whether l sets no limit.
func (l Limits) IsZero() bool {
	return l.Memory == 0 && l.Disk == 0 && l.CPUs == 0 && !l.SetsEgress && !l.SetsHeaders && !l.SetsPrivileged
}

// replace returns l, with each limit that change sets replaced.
func (l Limits) replace(change Limits) Limits {
	l.Memory = cmp.Or(change.Memory, l.Memory)
	l.Disk = cmp.Or(change.Disk, l.Disk)
	l.CPUs = cmp.Or(change.CPUs, l.CPUs)
	if change.SetsEgress {
		l.AllowEgress = change.AllowEgress
		l.SetsEgress = true
	}
	if change.SetsHeaders {
		l.EgressHeaders = change.EgressHeaders
		l.SetsHeaders = true
	}
	if change.SetsPrivileged {
		l.Privileged = change.Privileged
		l.SetsPrivileged = true
	}
	return l
}

// Limits returns the limits in the spec that an actor may override.
func (s Spec) Limits() Limits {
	return Limits{
		Memory:        s.Memory,
		Disk:          s.Disk,
		CPUs:          s.CPUs,
		AllowEgress:   s.AllowEgress,
		SetsEgress:    true,
		EgressHeaders: s.EgressHeaders,
		SetsHeaders:   true,

		Privileged:     s.Privileged,
		SetsPrivileged: true,
	}
}

// Spec returns the spec that the actor runs with: its template's, but for its own limits and command.
func (r Record) Spec(t Template) Spec {
	spec := r.SnapshotSpec(t)
	if len(r.Command) > 0 {
		spec.Command = r.Command
		spec.User = ""
		spec.Groups = nil
		spec.Workdir = "/"
	}
	return spec
}

// SnapshotSpec returns the spec of a snapshot of the actor: its template's, but for its own limits. A rescue's command
// lasts only until the next plain reboot, so it is no part of that.
func (r Record) SnapshotSpec(t Template) Spec {
	spec := t.Spec
	limits := spec.Limits().With(r.Limits)
	spec.Memory = limits.Memory
	spec.Disk = limits.Disk
	spec.CPUs = limits.CPUs
	spec.AllowEgress = limits.AllowEgress
	spec.EgressHeaders = limits.EgressHeaders
	spec.Privileged = limits.Privileged
	return spec
}

// minGrowth is the least by which a disk may grow. It is twice the amount by which a file system may fall short of its
// disk, so that a change is never too small to have an effect.
const minGrowth = 32 << 20

// LimitChange is a request to set some of an actor's limits.
type LimitChange struct {
	To Limits
	// Template has the template's limits, which apply where the actor has none of its own.
	Template Limits
	// OnlyLower refuses whatever would give the actor more than it has now. It is set for all but an admin.
	OnlyLower bool
	// Ceiling is how far a tenant may raise a limit in spite of OnlyLower.
	Ceiling Ceiling `json:",omitzero"`
	// Owner is the owner of the caller's secrets. Even with OnlyLower, the caller may send those where it likes.
	Owner string
	// SetsFilter marks a change by E2B's API. Of To's lists, only the EgressFilter and the rules count, and they replace
	// the actor's even if they are empty.
	SetsFilter bool `json:",omitzero"`
}

// Target returns To as it applies to an actor that has the limits now: with that actor's filter, unless it gives another.
func (c LimitChange) Target(now Limits) Limits {
	to := c.To
	if c.SetsFilter {
		now.SetsEgress, now.SetsHeaders = true, true
		return filterAndRulesOver(now, to)
	}
	to.AllowEgress = c.Ceiling.Narrow(to.AllowEgress, now.AllowEgress)
	reach, given := SplitEgress(to.AllowEgress)
	if to.SetsEgress && len(given.Deny) == 0 {
		_, kept := SplitEgress(now.AllowEgress)
		to.AllowEgress = kept.Over(reach)
	}
	return to
}

// Apply returns an actor's own limits after the change.
func (c LimitChange) Apply(own Limits) (Limits, error) {
	now := c.Template.With(own)
	c.To = c.Target(now)
	if c.OnlyLower {
		if err := c.refuseRaise(c.Ceiling.Over(now)); err != nil {
			return own, err
		}
	}
	if c.To.Disk != 0 && c.To.Disk != now.Disk && c.To.Disk < now.Disk+minGrowth {
		return own, Errorf(BadRequest, "a disk can only grow, and by at least %d MiB. This one has %d bytes", minGrowth>>20, now.Disk)
	}
	return own.replace(c.toStore(own)), nil
}

// CheckLasting refuses a lower limit on memory that a guest might not meet by losing processes.
// lasting is how many of its bytes no kill would free.
func CheckLasting(lasting, limit int64) error {
	if lasting > limit/2 {
		return Errorf(Conflict, "the guest has %d MiB in /dev/shm, other tmpfs mounts and System V segments, "+
			"which may have only half of its memory: delete some of that first", lasting>>20)
	}
	return nil
}

// CheckLasting is the function of that name, for a change that lowers the memory of an actor with its own limits.
func (c LimitChange) CheckLasting(own Limits, lasting int64) error {
	if to := c.To.Memory; to != 0 && to < c.Template.With(own).Memory {
		return CheckLasting(lasting, to)
	}
	return nil
}

// refuseRaise returns an error if any of the new limits would give the actor more than it has now.
func (c LimitChange) refuseRaise(now Limits) error {
	to := c.To
	if to.Memory > now.Memory || to.Disk > now.Disk || to.CPUs > now.CPUs {
		return Errorf(Forbidden, "only an admin may raise an actor's limits, which are %d bytes of memory, %d of disk and %v cpus",
			now.Memory, now.Disk, now.CPUs)
	}
	if to.Privileged && !now.Privileged {
		return Errorf(Forbidden, "only an admin, or a tenant that an admin has allowed to, may make an actor or a template privileged")
	}
	// An entry that looks narrower may reach more: a host that is named outright may be a private one, and * never is.
	reach, _ := SplitEgress(to.AllowEgress)
	for _, entry := range reach {
		if !holdsEntry(now.AllowEgress, entry) && (entry == "" || c.Ceiling.asPartOfInternet(entry) != entry) {
			return Errorf(Forbidden, "only an admin may add to allow_egress, and %.80q is not in it", entry)
		}
	}
	for _, h := range to.EgressHeaders {
		if h.Owner != c.Owner && !slices.Contains(now.EgressHeaders, h) {
			return Errorf(Forbidden, "only an admin may add or change an egress header that has the secrets of the owner %q", h.Owner)
		}
	}
	return nil
}

// Has reports whether each limit that want sets is the same in l.
func (l Limits) Has(want Limits) bool {
	with := l.replace(want)
	return with.Memory == l.Memory && with.Disk == l.Disk && with.CPUs == l.CPUs && with.Privileged == l.Privileged && with.SameNetwork(l)
}

// SameNetwork reports whether two sets of limits allow the same hosts, and add the same headers.
func (l Limits) SameNetwork(other Limits) bool {
	return slices.Equal(l.AllowEgress, other.AllowEgress) && slices.Equal(l.EgressHeaders, other.EgressHeaders)
}
