package actor

// These are the names of the Member that stands for a store that is one folder, or one bucket.
const (
	FolderStore = "folder"
	BucketStore = "bucket"
)

// Member is a process of the cluster, as one node finds it.
type Member struct {
	Role string `json:"role"` // "registry", "store" or "node"
	Name string `json:"name"`
	Addr string `json:"addr"`
	// State is "serving", "leading", "retiring", "draining" or "drained", or else "filling", "ignored", "full" or "down".
	// Problem says why for the last three, and is also set on a node whose saves the store refuses.
	State   string `json:"state"`
	Problem string `json:"problem,omitempty"`
	// Size is a registry member's quota or a store server's disk, in bytes. Free is how much of it may still be filled. Only
	// the metrics use them.
	Size, Free int64 `json:"-"`
}

// IsWholeStore reports whether the member stands for a folder or a bucket.
func (m Member) IsWholeStore() bool {
	return m.Role == "store" && (m.Name == FolderStore || m.Name == BucketStore)
}
