package actor

import (
	"fmt"
	"slices"
	"time"
)

// Fallback is an earlier head that is kept in case the later ones hold an exit that the guest has yet to make.
// Only a client may take the actor back to it, with a rewind. The zero Head stands for the actor's template.
type Fallback struct {
	Head
	// Outlived is how long the guest was awake from this checkpoint's cut to that of the present head.
	Outlived time.Duration
	// BeforeSplit is set on the newest fallback if it is kept only while the head is split. See Record.Split.
	BeforeSplit bool
	// Cold is the size of the actor's own cold packs that this checkpoint names. A move also counts those that the newer ones name.
	Cold int64
}

// UsageReport returns the actor's usage as the API shows it.
func (r Record) UsageReport() UsageReport {
	report := r.Usage.Report()
	for _, f := range r.Fallbacks {
		report.ColdFallbacks = max(report.ColdFallbacks, f.Cold-r.Usage.Cold)
	}
	return report
}

// FallbackRoots returns the roots of r's fallbacks, the newest first.
func (r Record) FallbackRoots() (roots []Root) {
	for _, f := range slices.Backward(r.Fallbacks) {
		roots = append(roots, f.Root)
	}
	return roots
}

// Roots returns the roots of all the checkpoints that r keeps, the newest first. The first is that of the head, and may be zero.
func (r Record) Roots() []Root { return append([]Root{r.Head.Root}, r.FallbackRoots()...) }

// FallbackNumbers returns the checkpoint numbers of r's fallbacks, the newest first.
func (r Record) FallbackNumbers() (numbers []Epoch) {
	for _, f := range slices.Backward(r.Fallbacks) {
		numbers = append(numbers, f.Epoch)
	}
	return numbers
}

// PlanFallback returns the rewind to the fallback that has a checkpoint number. t is the actor's template.
func (r Record) PlanFallback(checkpoint Epoch, t Template) (Rewind, error) {
	i := slices.IndexFunc(r.Fallbacks, func(f Fallback) bool { return f.Epoch == checkpoint })
	if i < 0 {
		return Rewind{}, Errorf(Conflict, "actor %q cannot go back to checkpoint %d: its fallbacks are %v", r.ID, checkpoint, r.FallbackNumbers())
	}
	to := Rewind(r.Fallbacks[i].Head)
	if to.IsZero() {
		to = Rewind{Root: t.Root, Build: t.Build, Lasting: t.Lasting}
		if !t.HoldsAnActor() && t.Build != r.Head.Build { // The actor booted the template's files, and never had its memory.
			to = Rewind{Root: t.Root}
		}
	}
	if memory := r.Limits.Memory; memory != 0 && to.Lasting > r.Head.Lasting && CheckLasting(to.Lasting, memory) != nil {
		return Rewind{}, Errorf(Conflict, "checkpoint %d has %d MiB in /dev/shm and the like, which is over half of the actor's memory: "+
			"raise that first", checkpoint, to.Lasting>>20)
	}
	return to, nil
}

// HasFallback reports whether r keeps the checkpoint of a rewind as a fallback.
func (r Record) HasFallback(to Rewind) bool {
	return slices.ContainsFunc(r.Fallbacks, func(f Fallback) bool { return f.Epoch == to.Epoch && (f.Root == to.Root || f.Root.IsZero()) })
}

// LastKept returns the newest of the actor's own packs that a fallback, a fork or a snapshot may keep after the head has dropped it.
func (r Record) LastKept() PackID {
	last := r.Lent
	for _, f := range r.Fallbacks {
		if p := f.Root.Pack; p.Owner == r.UID && p.Compare(last) > 0 {
			last = p
		}
	}
	return last
}

// FallbackGone is the error for a rewind whose fallback has left the record since the rewind was planned.
func FallbackGone(to Rewind) *Error {
	return Errorf(NotDelivered, "the actor stays as it is, since checkpoint %d has just been moved or given up: try again", to.Epoch)
}

// CrashAdvice ends the message of an error that shows a crash loop.
func (r Record) CrashAdvice() string {
	if r.Head.Build == "" {
		return "Its command ends as it starts: to get at its files, reboot it with ?rescue=true, or with --rescue"
	}
	var advice string
	for i, n := range r.FallbackNumbers() {
		if i == 0 {
			advice = fmt.Sprintf(`To go back to the memory and files of an earlier checkpoint, and undo the requests since: `+
				`POST /v1/actors/%s/rewind with {"checkpoint": %d}, or torpor actor rewind %[1]s --checkpoint %[2]d. `, r.ID, n)
		} else {
			advice += fmt.Sprintf("If it crashes from there too, go back to checkpoint %d. ", n)
		}
		if n == 0 {
			advice += "Checkpoint 0 is the actor as it was created. "
		}
	}
	return advice + RebootAdvice(r.ID)
}
