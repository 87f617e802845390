package main

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestAnImagesOwnCommandGetsItsExposedPort(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		exposed []int
		env     []string
		want    int
	}{
		{nil, nil, 8080},
		{[]int{3000}, nil, 3000},
		{[]int{3000}, []string{"PORT=8080"}, 8080},
		{[]int{80, 443}, nil, 80},
		{[]int{80, 8080}, nil, 8080},
		{[]int{3000, 9229}, nil, 0},
	} {
		got, err := exposedPort(c.exposed, actor.Spec{Port: 8080, Env: c.env})
		if got != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("with the ports %v and %q, got %d and %v, want %d", c.exposed, c.env, got, err, c.want)
		}
	}
}
