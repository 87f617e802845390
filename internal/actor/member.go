package actor

import "fmt"

// These are the names of the Member that stands for a store that is one folder, or one bucket.
const (
	FolderStore = "folder"
	BucketStore = "bucket"
)

// Member is a process of the cluster, as one node finds it.
type Member struct {
	Role string `json:"role"` // "registry", "store", "node" or "router"
	Name string `json:"name"`
	Addr string `json:"addr"`
	// State is "serving", "leading", "retiring", "draining" or "drained", or else "filling", "ignored", "full" or "down".
	// Problem says why for the last three, and is also set on a node whose saves the store refuses.
	State   string `json:"state"`
	Problem string `json:"problem,omitempty"`
	// Format is that of the process's program. It is 0 if the process has not said.
	Format int `json:"format,omitempty"`
	// Size is a registry member's quota or a store server's disk, in bytes. Free is how much of it may still be filled. Only
	// the metrics use them.
	Size, Free int64 `json:"-"`
}

// IsWholeStore reports whether the member stands for a folder or a bucket.
func (m Member) IsWholeStore() bool {
	return m.Role == "store" && (m.Name == FolderStore || m.Name == BucketStore)
}

// Behind returns the latest format of the members' programs, and describes each process that has not shown that it has that one.
func Behind(members []Member) (newest int, behind []string) {
	for _, m := range members {
		newest = max(newest, m.Format)
	}
	behind = []string{}
	for _, m := range members {
		switch {
		case m.IsWholeStore():
		case m.Format == 0:
			behind = append(behind, fmt.Sprintf("%s %s is %s, and has not said its format", m.Role, m.Name, m.State))
		case m.Format < newest:
			behind = append(behind, fmt.Sprintf("%s %s has format %d", m.Role, m.Name, m.Format))
		}
	}
	return newest, behind
}
