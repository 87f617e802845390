package checkpoint

// Size returns the bytes of the packs that the saved cut names: those of its owner, and all of them.
//
// Preconditions: Save has succeeded.
func (c *Cut) Size() (own, all int64) {
	c.im.mu.RLock()
	defer c.im.mu.RUnlock()
	for _, p := range c.saved.index.Packs {
		all += p.Size
		if p.ID.Owner == c.saved.owner {
			own += p.Size
		}
	}
	return own, all
}
