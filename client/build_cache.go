package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const buildCachePath = "/v1/build-cache"

// CachedStep is an entry of the build cache. It is a template, and DeleteTemplate deletes it.
type CachedStep = actor.CachedStep

// BuildCache is some or all of the build cache.
type BuildCache struct {
	Steps []CachedStep `json:"steps"`
	Now   time.Time    `json:"now"` // Now is the router's time.
}

// BuildCache lists the steps that `torpor template build` has cached.
func (c *Client) BuildCache(ctx context.Context) (cache BuildCache, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, buildCachePath, nil, &cache)
	return cache, err
}

// UseCachedSteps notes that a build uses up to 1,000 steps now, and returns those that exist.
// Each needs only its Name. One that has a Step also sets that, and its Bytes.
func (c *Client) UseCachedSteps(ctx context.Context, steps ...CachedStep) ([]CachedStep, error) {
	var reports []CachedStep
	for _, s := range steps {
		reports = append(reports, CachedStep{Name: s.Name, Step: s.Step, Bytes: s.Bytes})
	}
	body, err := json.Marshal(map[string]any{"steps": reports})
	if err != nil {
		return nil, err
	}
	var cache BuildCache
	_, err = c.callAPI(ctx, http.MethodPost, buildCachePath, bytes.NewReader(body), &cache)
	return cache.Steps, err
}

// BuildCachePrefix returns what the names in the build cache begin with. Each tenant has a cache of its own.
func (c *Client) BuildCachePrefix(ctx context.Context) (string, error) {
	var cache struct{ Prefix string }
	_, err := c.callAPI(ctx, http.MethodPost, buildCachePath, bytes.NewReader([]byte("{}")), &cache)
	return cache.Prefix, err
}
