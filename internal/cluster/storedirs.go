package cluster

import "path/filepath"

// StoreDirs returns the folders that hold the cluster's packs.
func (i Info) StoreDirs() (dirs []string) {
	for _, p := range i.Role(RoleStore) {
		dirs = append(dirs, p.Dir)
	}
	if dirs == nil {
		return []string{filepath.Join(i.Role(RoleNode)[0].Dir, "store")}
	}
	return dirs
}
