package actor

// StoreCause is the kind of reason for which the store takes no checkpoints. Its values are labels of a metric.
type StoreCause string

// These are the reasons for which the store may refuse a pack.
const (
	StoreFull     StoreCause = "full"            // deleting actors, or adding disk, would help
	TooFewServers StoreCause = "too_few_servers" // fewer servers answer than a pack has copies
	StoreFailing  StoreCause = "failing"         // any other error of a folder or a bucket
)

// StoreCauses lists every StoreCause.
var StoreCauses = []StoreCause{StoreFull, TooFewServers, StoreFailing}

// StoreError says why the store did not take a pack. Its text is for users and operators, and names what to mend.
type StoreError struct {
	Cause StoreCause
	Err   error
}

func (e *StoreError) Error() string { return e.Err.Error() }

// Unwrap returns e.Err.
func (e *StoreError) Unwrap() error { return e.Err }

// StoreWait is the error of a call to the registry that was waiting for the store.
type StoreWait struct{ Err error }

func (w StoreWait) Error() string { return w.Err.Error() }
func (w StoreWait) Unwrap() error { return w.Err }
