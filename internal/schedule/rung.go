package schedule

// Rung says how much of a sleeping guest is still in RAM. Each rung holds less than the one before it, and wakes more slowly.
type Rung uint8

// The rungs.
const (
	// Frozen keeps everything in RAM.
	Frozen Rung = iota
	// Compressed keeps the sandbox, the mount with its cache, and a compressed image of the memory in RAM.
	Compressed
	// Parked keeps the sandbox and the mount in RAM. The image of the memory is in a file on the node's disk.
	Parked
)

func (r Rung) String() string { return [...]string{"frozen", "compressed", "parked"}[r] }
