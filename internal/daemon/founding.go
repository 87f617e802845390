package daemon

import (
	"context"
	"errors"
	"fmt"

	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
)

// errNotFounded is why a node refuses a registry that is new, or has been emptied. Only the operator can tell which.
var errNotFounded = errors.New("the registry is empty, and a node never founds a cluster")

// requireFounded stops a node whose registry belongs to no cluster, or to another than the join file's.
// A registry that passes has picked a data key, so the node will not propose one.
func (d *daemon) requireFounded(ctx context.Context) error {
	if len(d.Registry) == 0 {
		return nil // A node that stands alone is its own cluster.
	}
	id, err := datakey.ClusterID(ctx, d.registry)
	switch {
	case err != nil:
		return err
	case id == "" && d.Cluster == "":
		return fmt.Errorf("%w. If the cluster has existed before, run `torpor registry rebuild`. For a new one, run `torpor cluster init`",
			errNotFounded)
	case id == "":
		return fmt.Errorf("%w. The join file says that it was the cluster %s: run `torpor registry rebuild`", errNotFounded, d.Cluster)
	case d.Cluster != "" && d.Cluster != id:
		return fmt.Errorf("%w: the registry is that of %s, and the join file names %s", catalog.ErrForeign, id, d.Cluster)
	}
	return nil
}
