package api

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestEachTagOfATemplateIsBounded(t *testing.T) {
	for _, form := range []string{`{"tag": %q}`, `{"also": {"other": %q}}`} {
		for length, want := range map[int]bool{512: false, 513: true} {
			line := fmt.Sprintf(form+"\n", strings.Repeat("t", length))
			_, err := readTemplateRequest(bufio.NewReader(strings.NewReader(line)), "app")
			if refused := actor.CodeOf(err) == actor.BadRequest; refused != want {
				t.Errorf("%s with a tag of %d bytes got: %v", form, length, err)
			}
		}
	}
}
