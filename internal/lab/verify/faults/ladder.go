package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

var (
	// rotImages flips bits in the images of a node's parked guests.
	rotImages = damageImages("rot-images", func(in *Injector, path string) bool { return in.flipBits(path) > 0 })
	// loseImages takes away all that those images hold.
	loseImages = damageImages("lose-images", func(_ *Injector, path string) bool { return os.Truncate(path, 0) == nil })
)

// leftToChance is how long damageImages waits for the load to park a guest on the node, and to wake it there.
// On a slow machine that may never happen, since the canary has half of the node's RAM and requests are few.
const leftToChance = 20 * time.Second

// damageImages damages every image that a running node has on its disk, again and again, until a guest has missed some pages of one.
// After leftToChance, it parks the canary before each time, and wakes it afterwards.
func damageImages(kind string, damage func(in *Injector, path string) bool) faultType {
	const lost = `torpor_image_bytes_total{what="lost"}`
	return faultType{kind: kind, do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		damaged := 0
		damageAll := func() {
			for _, path := range imagesOf(p) {
				if damage(in, path) {
					damaged++
				}
			}
		}
		began := time.Now()
		before, err := in.metric(ctx, p, lost)
		for ; err == nil; wait.Sleep(ctx, 500*time.Millisecond) {
			if time.Since(began) < leftToChance {
				damageAll()
			} else if err = in.whileParked(ctx, p.Name, damageAll); err != nil {
				break
			}
			var now string
			if now, err = in.metric(ctx, p, lost); err == nil && now != before && damaged > 0 {
				return nil
			}
		}
		return fmt.Errorf("no guest of %s met a spoiled image: %w", p.Name, err)
	}}
}

// whileParked parks the canary on a node, calls do, and then has the canary read all of its memory there.
func (in *Injector) whileParked(ctx context.Context, node string, do func()) error {
	in.Log.Info("parking the canary", "node", node)
	if err := in.Canary.Park(ctx, node); err != nil {
		return err
	}
	do()
	return in.Canary.Audit(ctx, node)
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

// metric returns the value of one of a node's series, as text.
func (in *Injector) metric(ctx context.Context, p localcluster.Process, series string) (string, error) {
	c := in.Cluster.Client(0)
	c.URL = p.Router
	defer c.HTTP.CloseIdleConnections()
	resp, err := c.Do(ctx, http.MethodGet, "/metrics", nil, nil)
	if err != nil {
		return "", err
	}
	found := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(resp.Body)
	if found == nil {
		return "", fmt.Errorf("%s has no metric %s", p.Name, series)
	}
	return string(found[1]), nil
}

// everyRungWoke waits, under load, until guests have woken from every rung, and some have been started for a hint.
func everyRungWoke(ctx context.Context, in *Injector) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	nodes, err := allBut(0, localcluster.RoleNode)(ctx, in)
	if err != nil {
		return err
	}
	for _, series := range []string{`torpor_rung_wakes_total{rung="frozen"}`, `torpor_rung_wakes_total{rung="compressed"}`,
		`torpor_rung_wakes_total{rung="parked"}`, `torpor_move_seconds_count{to="started"}`} {
		for i := 0; ; i++ {
			value, err := in.metric(ctx, nodes[i%len(nodes)], series)
			if err != nil {
				return errors.Join(fmt.Errorf("%s was never seen above zero", series), err)
			}
			if value != "0" {
				break
			}
			wait.Sleep(ctx, 100*time.Millisecond)
		}
	}
	return nil
}
