package actor

import "cmp"

// Limits are an actor's own limits, which take the place of its template's. A number that is zero leaves the template's in force.
type Limits struct {
	Memory int64 // bytes
	Disk   int64 // bytes
	CPUs   float64
	// AllowEgress is as in Spec, and counts only if SetsEgress is set. An empty list then allows nothing.
	AllowEgress []string
	SetsEgress  bool
}

// IsZero reports whether l sets no limit.
func (l Limits) IsZero() bool {
	return l.Memory == 0 && l.Disk == 0 && l.CPUs == 0 && !l.SetsEgress
}

// With returns l, with each limit that change sets replaced.
func (l Limits) With(change Limits) Limits {
	l.Memory = cmp.Or(change.Memory, l.Memory)
	l.Disk = cmp.Or(change.Disk, l.Disk)
	l.CPUs = cmp.Or(change.CPUs, l.CPUs)
	if change.SetsEgress {
		l.AllowEgress, l.SetsEgress = change.AllowEgress, true
	}
	return l
}

// Limits returns those of the spec's limits that an actor may have its own of.
func (s Spec) Limits() Limits {
	return Limits{Memory: s.Memory, Disk: s.Disk, CPUs: s.CPUs, AllowEgress: s.AllowEgress, SetsEgress: true}
}

// Spec returns the spec that the actor runs with: its template's, but for its own limits and command.
func (r Record) Spec(t Template) Spec {
	spec := t.Spec
	limits := spec.Limits().With(r.Limits)
	spec.Memory = limits.Memory
	spec.Disk = limits.Disk
	spec.CPUs = limits.CPUs
	spec.AllowEgress = limits.AllowEgress
	if len(r.Command) > 0 {
		spec.Command = r.Command
		spec.User = ""
		spec.Workdir = "/"
	}
	return spec
}
