package checkpoint

import (
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestOwnListsFewPagesAndNoneOfTheTemplates(t *testing.T) {
	t.Parallel()
	r := newRig(t, 64*mib, 0)
	rng := newRand(1)
	template := r.open(bob, actor.Root{})
	r.write(template.Disk, 0, prose(rng, 1024))
	saved, err := template.Cut().Save(t.Context(), actor.TemplateFence)
	r.must(err)

	im := r.open(alice, saved.Root)
	r.must(im.Disk.WriteAt(prose(rng, 8), 100*pageSize))
	r.save(im)
	if own := im.Disk.Own(8); !slices.Equal(own, pageRange(100, 8)) {
		t.Errorf("its own pages are %v", own)
	}
	if own := im.Disk.Own(7); own != nil {
		t.Errorf("beyond the limit, its own pages are %v", own)
	}
}
