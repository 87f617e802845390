package actor

// Fate is what has become of a request whose id is spent.
type Fate uint8

// These are the fates.
const (
	// Ran is for a request whose response has begun, and of which nothing has been undone.
	Ran Fate = iota
	// RanInPart is for a request of which the guest may have done some or all. The record lists it in InPart.
	RanInPart
	// Undone is for a request that has left nothing in the guest. The record lists it in Lost alone.
	Undone
	// NeverRan is for a request that ended before it had a connection to the guest.
	NeverRan
)

// Fate returns the verdict on a request of the ledger. It goes by the list that a GET shows, and by the marks that feed that list.
//
// Preconditions: r has all of its InPart, unless e.Reach is other than InStream.
func (r Record) Fate(e Entry) Fate {
	switch {
	case e.Reach == NeverSent:
		return NeverRan
	case e.Reach == UndoneInPart, Among(e.Seq, r.InPart):
		return RanInPart
	case e.Undone:
		return Undone
	}
	return Ran
}
