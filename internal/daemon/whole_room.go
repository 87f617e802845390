package daemon

// mayLoadWhole reports whether a small actor with so many bytes of its own may be loaded whole. That spares it some tens of
// milliseconds, and a wake that then finds no RAM or no processor loses seconds. journal/room-for-wakes.md has the figures.
func (d *daemon) mayLoadWhole(bytes int64) bool {
	return bytes <= d.node.RoomToLoadWhole() && !d.processors.IsBusy()
}
