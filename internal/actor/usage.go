package actor

import "time"

// Usage is what an actor has used. Its holder adds to it with each commit, so a crash forgets what was used since the last.
type Usage struct {
	// CPU is the processor time of its sandboxes, in milliseconds.
	CPU   int64
	Wakes int64
	// Received and Sent count the bytes that the guest's network has carried, for requests and for outbound calls.
	Received, Sent int64
	// Stored is the size of the actor's own packs that its head names.
	Stored int64
	// Cold is the part of Stored that is in the cold tier.
	Cold int64
	// Inherited is the size of the packs of the checkpoint that a fork or an import began with. It leaves out the template's.
	Inherited int64
	// LastUse is when the actor last had work, in Unix seconds.
	LastUse int64
}

// Plus returns the usage of two actors together.
func (u Usage) Plus(v Usage) Usage {
	u.CPU += v.CPU
	u.Wakes += v.Wakes
	u.Received += v.Received
	u.Sent += v.Sent
	u.Stored += v.Stored
	u.Cold += v.Cold
	u.Inherited += v.Inherited
	u.LastUse = max(u.LastUse, v.LastUse)
	return u
}

// UsageReport is a Usage as the API shows it.
type UsageReport struct {
	CPU      int64     `json:"cpu_ms"`
	Wakes    int64     `json:"wakes"`
	Received int64     `json:"received_bytes"`
	Sent     int64     `json:"sent_bytes"`
	Stored   int64     `json:"stored_bytes"`
	Cold     int64     `json:"cold_bytes,omitempty"`
	LastUse  time.Time `json:"last_use,omitzero"`
	// ColdFallbacks is about how much more than Cold an actor has in the cold tier, for its fallbacks.
	ColdFallbacks int64 `json:"cold_fallback_bytes,omitempty"`
}

// Report returns u as the API shows it.
func (u Usage) Report() UsageReport {
	report := UsageReport{CPU: u.CPU, Wakes: u.Wakes, Received: u.Received, Sent: u.Sent, Cold: u.Cold, LastUse: DateOf(u.LastUse)}
	report.Stored = u.Stored + u.Inherited
	return report
}

// DateOf returns the time of some Unix seconds, or the zero time for 0.
func DateOf(seconds int64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}

// TenantUsage is what a tenant has now, and what all its actors have ever used, the deleted ones too.
type TenantUsage struct {
	// At is when it was added up.
	At        time.Time `json:"at"`
	Actors    int64     `json:"actors"`
	Templates int64     `json:"templates"`
	UsageReport
}
