package server

import (
	"os"
	"path/filepath"

	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/keeper"
)

func (m *Member) anchorDir() string { return filepath.Join(m.heldDir, "anchor") }

func (m *Member) startAnchor() {
	m.anchor = keeper.Start(keeper.Config{
		Name:   nodelog.AnchorName(m.cfg.Name, len(m.cfg.Peers)),
		Anchor: true,
		Dir:    m.anchorDir(),
		Log:    m.cfg.Log,
	})
}

// emptyAnchor keeps an anchor whose disk is known to be old from vouching for logs that it has only a part of.
//
// Preconditions: no server runs.
func (m *Member) emptyAnchor() error {
	m.anchor.Close()
	defer m.startAnchor()
	return os.RemoveAll(m.anchorDir())
}
