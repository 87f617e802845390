package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/torpor-dev/torpor/internal/support/stopsignal"
)

// Cells describes several clusters on this machine. Each is an ordinary `torpor up`, in the folder cell-N of Dir.
type Cells struct {
	Program string
	Dir     string
	// Count is the least number of cells. Every cell that Dir has already is started too.
	Count int
	// Args are more flags for each `torpor up`.
	Args []string
	// GiveUp is as in Config.
	GiveUp <-chan struct{}
	Log    *slog.Logger
}

// CellName returns the name of the ith cell and of its folder, counting from 0.
func CellName(i int) string { return fmt.Sprint("cell-", i+1) }

// Run starts the cells, calls serve once they all serve, and stops them when that returns. A cell that ends meanwhile stops no other.
func (c Cells) Run(ctx context.Context, serve func([]Info) error) (err error) {
	// A cell that was left out would have its tenants taken for deleted.
	entries, _ := os.ReadDir(c.Dir) // If the folder cannot be read, the first cell's start says why.
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), "cell-%d", &number); err == nil && entry.Name() == CellName(number-1) {
			c.Count = max(c.Count, number)
		}
	}
	if c.Count < 1 {
		return fmt.Errorf("%s has no cells yet: give --count", c.Dir)
	}
	var cells []*Running
	defer func() { err = errors.Join(err, c.stop(cells)) }()
	for i := range c.Count {
		dir := filepath.Join(c.Dir, CellName(i))
		cmd := exec.Command(c.Program, append([]string{"up", "--dir", dir, "--port", "0", "--trusted-proxies", "127.0.0.1/32"}, c.Args...)...)
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: stopsignal.Stop}
		r, err := startUp(cmd, dir)
		if err != nil {
			return err
		}
		cells = append(cells, r)
	}
	var infos []Info
	for i, r := range cells {
		if err := r.await(ctx); err != nil {
			return fmt.Errorf("start %s: %w", CellName(i), err)
		}
		infos = append(infos, r.Info())
		go func() {
			<-r.up.exited
			if ctx.Err() == nil {
				c.Log.Warn("a cell has ended", "cell", CellName(i), "log", r.log())
			}
		}()
	}
	return serve(infos)
}

// stop stops all the cells at once, and passes GiveUp on.
func (c Cells) stop(cells []*Running) (err error) {
	signalAll := func(sig os.Signal) {
		for _, r := range cells {
			r.up.Signal(sig) // This fails only if it has already ended.
		}
	}
	signalAll(syscall.SIGTERM)
	for _, r := range cells {
		select {
		case <-r.up.exited:
		case <-c.GiveUp:
			signalAll(stopsignal.GiveUp)
		}
		err = errors.Join(err, r.wait())
	}
	return err
}
