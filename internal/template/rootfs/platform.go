package rootfs

import (
	"runtime"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/torpor-dev/torpor/internal/actor"
)

// variants lists the levels of amd64 that a guest can run, the safest first. A guest has no AVX-512, which v4 needs.
var variants = []string{"", "v1", "v2", "v3"}

// rankOf returns how well a platform suits a guest. Lower is better, and -1 means that it cannot run. Nil claims no platform.
func rankOf(p *v1.Platform) int {
	if p == nil {
		return len(variants)
	}
	if p.OS != "" && p.OS != "linux" || p.Architecture != "" && p.Architecture != runtime.GOARCH {
		return -1
	}
	return slices.Index(variants, p.Variant)
}

// bestSuited returns those of the images that suit a guest best, which is at least one.
func bestSuited[Image any](images []Image, platformOf func(Image) *v1.Platform) (best []Image, err error) {
	var others []string
	for _, image := range images {
		switch rank := rankOf(platformOf(image)); {
		case rank < 0:
			others = append(others, platformOf(image).String())
		case len(best) == 0 || rank < rankOf(platformOf(best[0])):
			best = []Image{image}
		case rank == rankOf(platformOf(best[0])):
			best = append(best, image)
		}
	}
	if len(best) == 0 {
		return nil, wrongPlatform(others...)
	}
	return best, nil
}

func wrongPlatform(platforms ...string) error {
	return actor.Errorf(actor.BadRequest, "the image is for %.200q: use one built for linux/%s, of the level v3 or lower",
		platforms[:min(len(platforms), 10)], runtime.GOARCH)
}

func platformOfEntry(entry v1.Descriptor) *v1.Platform { return entry.Platform }
