package checkpoint

// Sizes has the bytes of the packs that a checkpoint names.
type Sizes struct {
	All, Own         int64 // Own counts the packs of the checkpoint's owner.
	AllCold, OwnCold int64 // These are the parts of All and Own that are in the cold tier.
}

func (s *storedCheckpoint) sizes() (sizes Sizes) {
	for _, p := range s.index.Packs {
		var own int64
		if p.ID.Owner == s.owner {
			own = p.Size
		}
		sizes.All += p.Size
		sizes.Own += own
		if p.ID.IsCold() {
			sizes.AllCold += p.Size
			sizes.OwnCold += own
		}
	}
	return sizes
}

func (c *Cut) sizes() Sizes {
	c.im.mu.RLock()
	defer c.im.mu.RUnlock()
	return c.saved.sizes()
}

// Size returns the bytes of the packs that the saved cut names: those of its owner, and all of them.
//
// Preconditions: Save has succeeded.
func (c *Cut) Size() (own, all int64) {
	sizes := c.sizes()
	return sizes.Own, sizes.All
}

// ColdSize is Size for the cold packs alone.
func (c *Cut) ColdSize() (own, all int64) {
	sizes := c.sizes()
	return sizes.OwnCold, sizes.AllCold
}
