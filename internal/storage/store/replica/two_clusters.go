package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// CheckOneCluster returns store.ErrTwoClusters if the servers hold two data keys. holders says who has each key of the catalog's volume.
//
// Two clusters give their objects the same names, so either would prune, trim or overwrite the other's.
// Only an operator can say which of them matters.
func (s *Store) CheckOneCluster(ctx context.Context, holders map[seaweed.Key]Servers) error {
	keys := listing(maps.Clone(holders))
	maps.DeleteFunc(keys, func(key seaweed.Key, _ Servers) bool { return key.Object().Kind != store.KindKey })
	if keys.checkOneCluster() != nil {
		s.dropRottenRows(ctx, keys)
	}
	return keys.checkOneCluster()
}

func (l listing) checkOneCluster() error {
	byKey := map[uint64][]string{}
	for key, servers := range l {
		o := key.Object()
		if o.Kind != store.KindKey {
			continue
		}
		for _, s := range servers {
			byKey[o.DataKeyID()] = append(byKey[o.DataKeyID()], s.Name)
		}
	}
	if len(byKey) < 2 {
		return nil
	}
	var groups []string
	for names := range maps.Values(byKey) {
		slices.Sort(names)
		groups = append(groups, strings.Join(slices.Compact(names), ", "))
	}
	slices.Sort(groups)
	return fmt.Errorf("%w: one has its key on %s. Stop the servers of the cluster that you give up, move their folders aside, "+
		"and start them again", store.ErrTwoClusters, strings.Join(groups, ", and another on "))
}
