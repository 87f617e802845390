package registry

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// These bound the cache of templates, since snapshots come and go without end, and one may take megabytes. They are judgements.
const (
	cachedTemplates     = 16 << 10
	cachedTemplateBytes = 64 << 20
)

// templateCache has the templates that were used last.
type templateCache struct {
	*lru.Cache[schema.Family, cachedTemplate]
	bytes atomic.Int64
}

type cachedTemplate struct {
	actor.Template
	bytes int64
}

func newTemplateCache() *templateCache {
	c := new(templateCache)
	// NewWithEvict fails only for a size below 1.
	c.Cache, _ = lru.NewWithEvict(cachedTemplates, func(_ schema.Family, t cachedTemplate) { c.bytes.Add(-t.bytes) })
	return c
}

// keep adds a template whose stored form has so many bytes. In RAM, each of its words also has a header of 16.
func (c *templateCache) keep(t actor.Template, stored int) {
	words := cap(t.Command) + cap(t.Env) + cap(t.AllowEgress)
	entry := cachedTemplate{t, int64(stored + 16*words)}
	if had, _ := c.ContainsOrAdd(schema.FamilyOf(t.UID), entry); had {
		return
	}
	c.bytes.Add(entry.bytes)
	for c.bytes.Load() > cachedTemplateBytes && c.Len() > 0 {
		c.RemoveOldest()
	}
}
