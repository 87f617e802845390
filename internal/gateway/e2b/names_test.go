package e2b

import (
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

func TestEachNameAndTagGetsItsOwnTemplateOfItsOwner(t *testing.T) {
	long := strings.Repeat("x", 127)
	prefix := strings.Repeat("t", 24) + "-"
	tenant := token.Grant{Scope: token.ScopePrefix, Name: prefix, Whole: true}
	taken := map[string]string{}
	for _, g := range []token.Grant{clustersOwn, tenant} {
		for _, name := range []string{"acme_a", "acme.a", "acmea", "acme__a", "acme/a", "_", "-a", "a--b", long + "a", long + "b"} {
			own, err := nameToMake(g, name)
			must(t, err)
			for _, tag := range []string{defaultTag, "v1", "v1.0", "_", long + "a", long + "b"} {
				must(t, checkTags(own, []string{tag}))
				full := nameOfTag(own, tag)
				if back, _ := e2bName(actor.Template{Name: full, Tag: tag}); back != own || taken[full] != "" {
					t.Errorf("%s:%s is %s, which reads as %s, and is also %q", name, tag, full, back, taken[full])
				}
				if !g.Allows(actor.ID(full)) || strings.HasPrefix(full, "acme-") {
					t.Errorf("%s:%s is %s, which is another's", name, tag, full)
				}
				taken[full] = name + ":" + tag
			}
		}
	}
}

// Stored templates have these names.
func TestTheNamesThatTorporCanTakeStayAsTheyAre(t *testing.T) {
	for tag, want := range map[string]string{"latest": "my-app", "v1": "my-app--v1", "v1.0": "my-app--v1-0-fa8b91"} {
		if got := nameOfTag(ownName("", "my-app"), tag); got != want {
			t.Errorf("the tag %s is %s, want %s", tag, got, want)
		}
	}
}
