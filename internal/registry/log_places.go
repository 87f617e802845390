package registry

import (
	"cmp"
	"strings"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
)

// folderKeeper is the keeper of a store that is a folder.
type folderKeeper struct {
	mu     sync.Mutex
	folder string          // folder is the store, if this client runs its keeper.
	places []nodelog.Place // places has the keeper once it has started.
}

// HostKeeperIn has this client run the keeper of a store that is a folder, until Close.
// The keeper starts only when it is first needed, since that seals the logs of any other process which runs it.
func (r *Registry) HostKeeperIn(folder string) {
	r.folderKeeper.mu.Lock()
	defer r.folderKeeper.mu.Unlock()
	r.folderKeeper.folder = folder
}

// LogPlaces lists the keepers of some store servers, and the anchors of the members as this client last heard of them.
// A member that has yet to serve has no address.
func (r *Registry) LogPlaces(stores []actor.StoreServer) nodelog.Cluster {
	own, lone := r.startFolderKeeper()
	cluster := nodelog.Cluster{Keepers: append(nodelog.KeepersOf(stores), own...), Lone: lone, Nodes: r.Nodes().Count()}
	members := r.Pool().Listed()
	for _, m := range members {
		cluster.Anchors = append(cluster.Anchors, nodelog.Place{
			Name: nodelog.AnchorName(m.Name, len(members)),
			Addr: strings.TrimPrefix(cmp.Or(m.ClientURLs...), "https://"),
		})
	}
	return cluster
}

func (r *Registry) startFolderKeeper() (_ []nodelog.Place, lone bool) {
	k := &r.folderKeeper
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.folder == "" || k.places != nil || r.Life().Err() != nil {
		return k.places, k.folder != ""
	}
	place, stop, err := nodelog.HostInFolder(k.folder, r.Pool().TLS(), r.Logger())
	if err != nil {
		r.Logger().Warn("cannot start the keeper of the node's logs", "error", err)
		return nil, true
	}
	r.Go(func() {
		<-r.Life().Done()
		stop()
	})
	k.places = []nodelog.Place{place}
	return k.places, true
}
