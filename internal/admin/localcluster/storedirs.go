package localcluster

import (
	"path/filepath"
	"slices"
)

// StoreDirs returns the folders that hold the cluster's packs.
func (i Info) StoreDirs() (dirs []string) {
	for _, p := range i.Role(RoleStore) {
		dirs = append(dirs, p.Dir)
	}
	if dirs != nil {
		return dirs
	}
	node := i.Role(RoleNode)[0]
	if at := slices.Index(node.Argv, "--store"); at >= 0 {
		return []string{node.Argv[at+1]}
	}
	return []string{filepath.Join(node.Dir, "store")}
}
