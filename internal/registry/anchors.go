package registry

import (
	"cmp"
	"strings"

	"github.com/torpor-dev/torpor/internal/nodelog"
)

// Anchors returns the place of each member's anchor, as this client last heard. A member that has yet to serve has no address.
func (r *Registry) Anchors() []nodelog.Place {
	members := r.pool.listed.Load().GetMembers()
	places := make([]nodelog.Place, len(members))
	for i, m := range members {
		places[i] = nodelog.Place{
			Name: nodelog.AnchorName(m.Name, len(members)),
			Addr: strings.TrimPrefix(cmp.Or(m.ClientURLs...), "https://"),
		}
	}
	return places
}
