package actor

// Series is a run of one token's calls. An attempt at a call changes nothing once its series has ended.
// A client ends the series of an attempt that it has given up, since that may still be on its way.
// The zero value stands for a call that named no series, and never ends.
type Series struct {
	// Caller names the token. Each has its own current series, which it shares with only a few others.
	Caller string
	// Name is FirstSeries, or random.
	Name string
}

// FirstSeries is the name of the series of a caller that has never ended one.
const FirstSeries = "0"
