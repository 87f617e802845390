package actor

// Usage is what an actor has used. Its holder adds to it with each commit, so a crash forgets what was used since the last.
type Usage struct {
	// CPU is the processor time of its sandboxes, in milliseconds.
	CPU   int64
	Wakes int64
	// Received and Sent count the bytes that the guest's network has carried, for requests and for outbound calls.
	Received, Sent int64
	// Stored is the size of the actor's own packs that its head names.
	Stored int64
	// Inherited is the size of the checkpoint that a fork began with, and keeps for life. It leaves out the template's.
	Inherited int64
	// LastUse is when the actor last had work, in Unix seconds.
	LastUse int64
}
