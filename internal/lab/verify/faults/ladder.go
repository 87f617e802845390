package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are the series that the faults of the ladder watch.
const (
	lostImageBytes = `torpor_image_bytes_total{what="lost"}`
	parkedWakes    = `torpor_rung_wakes_total{rung="parked"}`
)

var (
	// rotImages flips bits in the images of a node's parked guests.
	rotImages = damageImages("rot-images", func(in *Injector, path string) bool { return in.flipBits(path) > 0 })
	// loseImages takes away all that those images hold.
	loseImages = damageImages("lose-images", func(_ *Injector, path string) bool { return os.Truncate(path, 0) == nil })
)

// damageImages damages every image that a running node has on its disk, again and again, until a guest has missed some pages of one.
//
// On a slow machine the load may never bring that about: wakes queue for the node's RAM, so it closes each parked
// guest before that is wanted again. If so, the load is then suspended, and the canary is made to meet a damaged image.
// A strict run then fails as too weak. Nor does it excuse a node that never wakes a parked guest under load: see everyRungWoke.
func damageImages(kind string, damage func(in *Injector, path string) bool) faultType {
	return faultType{kind: kind, do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		damageAll := func(context.Context) (damaged int, err error) {
			for _, path := range imagesOf(p) {
				if damage(in, path) {
					damaged++
				}
			}
			return damaged, nil
		}
		damageCanary := func(ctx context.Context) (damaged int, err error) {
			if err := in.Canary.Park(ctx, p.Name); err != nil {
				return 0, err
			}
			damaged, err = damageAll(ctx)
			return damaged, errors.Join(err, in.Canary.Audit(ctx, p.Name))
		}

		err := in.repeatUntilPagesAreLost(ctx, p, damageAll)
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		in.noteArranged("a wake from a damaged image", p)
		resume := in.Canary.SuspendLoad()
		defer resume()
		return in.arrangeWakes(ctx, p, func() error { return in.repeatUntilPagesAreLost(ctx, p, damageCanary) })
	}}
}

// arrangeWakes calls arrange, and notes how many parked guests the node woke meanwhile. everyRungWoke does not count those.
func (in *Injector) arrangeWakes(ctx context.Context, p localcluster.Process, arrange func() error) error {
	before, err := in.metric(ctx, p, parkedWakes)
	if err != nil {
		return err
	}
	if err := arrange(); err != nil {
		return err
	}
	after, err := in.metric(ctx, p, parkedWakes)
	if err != nil {
		return err
	}
	if in.arrangedWakes == nil {
		in.arrangedWakes = map[string]float64{}
	}
	in.arrangedWakes[p.Name] += after - before
	return nil
}

// repeatUntilPagesAreLost calls damage until it has damaged an image, and a guest of the node has missed some pages of one.
func (in *Injector) repeatUntilPagesAreLost(ctx context.Context, p localcluster.Process, damage func(context.Context) (int, error)) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	before, err := in.metric(ctx, p, lostImageBytes)
	for total := 0; err == nil; wait.Sleep(ctx, 500*time.Millisecond) {
		var damaged int
		if damaged, err = damage(ctx); err != nil {
			break
		}
		total += damaged
		var now float64
		if now, err = in.metric(ctx, p, lostImageBytes); err == nil && now != before && total > 0 {
			return nil
		}
	}
	return fmt.Errorf("no guest of %s met a damaged image: %w", p.Name, err)
}

// imagesOf returns paths that lead to a node's images. The files have no names, so the paths go through its descriptors.
func imagesOf(p localcluster.Process) (paths []string) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.PID))
	for _, path := range descriptors {
		if name, _ := os.Readlink(path); strings.HasPrefix(name, filepath.Join(p.Dir, "images")+"/") {
			paths = append(paths, path)
		}
	}
	return paths
}

// metric returns the value of one of a node's series.
func (in *Injector) metric(ctx context.Context, p localcluster.Process, series string) (float64, error) {
	c := in.Cluster.Client(0)
	c.URL = p.Router
	defer c.HTTP.CloseIdleConnections()
	resp, err := c.Do(ctx, http.MethodGet, "/metrics", nil, nil)
	if err != nil {
		return 0, err
	}
	found := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(resp.Body)
	if found == nil {
		return 0, fmt.Errorf("%s has no metric %s", p.Name, series)
	}
	return strconv.ParseFloat(string(found[1]), 64)
}

// everyRungWoke waits, under load, until guests have woken from every rung, and some have been started for a hint.
// The load must bring that about by itself: a wake that damageImages has arranged does not count.
// The usual load seldom leaves a node the room to compress a guest, so that rung gets a load that does.
func everyRungWoke(ctx context.Context, in *Injector) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, series := range []string{`torpor_rung_wakes_total{rung="frozen"}`, parkedWakes, finishedStarts} {
		if err := in.awaitAboveZero(ctx, series); err != nil {
			return err
		}
	}
	played := make(chan error)
	go func() { played <- in.Canary.PlayPairs(ctx) }()
	err := in.awaitAboveZero(ctx, `torpor_rung_wakes_total{rung="compressed"}`)
	cancel()
	return errors.Join(err, <-played)
}

// awaitAboveZero asks the nodes in turn, until one of them has a series above zero.
func (in *Injector) awaitAboveZero(ctx context.Context, series string) error {
	nodes, err := allBut(0, localcluster.RoleNode)(ctx, in)
	if err != nil {
		return err
	}
	for i := 0; ; i++ {
		node := nodes[i%len(nodes)]
		value, err := in.metric(ctx, node, series)
		if err != nil {
			return errors.Join(fmt.Errorf("%s was never seen above zero", series), err)
		}
		if series == parkedWakes {
			value -= in.arrangedWakes[node.Name]
		}
		if value > 0 {
			return nil
		}
		wait.Sleep(ctx, 100*time.Millisecond)
	}
}
