package e2b

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/builder"
)

// E2B takes names that Torpor cannot, and gives each team its own. So a name that Torpor cannot take as it is, or that lacks its tenant's
// prefix, gets one that ends in a hash. The template keeps the given name, for display. See journal/e2b-names.md.
//
// Each tag of an E2B template is a template of Torpor's. That of the default tag has the plain name, and any other is NAME--TAG.
// The tags of one build share its files in the store.
const (
	defaultTag   = "default"
	tagSeparator = "--"
	maxTags      = actor.MaxNamesAtOnce

	// slugLength leaves a name room for a hash, and for any tag as a hash.
	slugLength = 36
	// longestName is Torpor's limit.
	longestName = 63
)

var (
	namePattern = regexp.MustCompile(`^([\w.-]{1,64}/)?[\w.-]{1,128}$`)
	tagPattern  = regexp.MustCompile(`^[\w.-]{1,128}$`)
	notInNames  = regexp.MustCompile(`[^a-z0-9]+`)
	// plainStart matches as much of a name as Torpor can take as it is.
	plainStart = regexp.MustCompile(`^([a-z0-9]+-?)*`)
)

func hashOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%x", sum[:6])
}

// ownName returns Torpor's name for one of E2B's, which has no tag. prefix is a tenant's, or empty.
// It adds no hyphen, since that could put the name under another's prefix.
func ownName(prefix, name string) string {
	name = strings.ToLower(name)
	start := plainStart.FindString(name)
	if prefix == "" && start == name && len(name) <= longestName {
		return name
	}
	slug := prefix + start + notInNames.ReplaceAllString(name[len(start):], "")
	return slug[:min(len(slug), slugLength)] + hashOf(prefix+" "+name)
}

// nameToMake returns Torpor's name for a template or a snapshot that g makes. The name has no tag.
func nameToMake(g token.Grant, name string) (string, error) {
	if !namePattern.MatchString(name) {
		return "", actor.Errorf(actor.BadRequest,
			"%.80q is not a valid template name: use 1 to 128 letters, digits, dots, hyphens and underscores", name)
	}
	own := ownName("", name)
	if g.IsTenants() && !g.Allows(actor.ID(own)) && !slices.Contains(actor.ReadyNames, own) {
		own = ownName(g.Name, name)
	}
	return own, builder.CheckName(own)
}

// findName returns Torpor's name for a template or a snapshot that g asks for. The name has no tag.
// A tenant's own comes before another's of that name. If there is none, it returns a name that no template has.
func (s *Server) findName(ctx context.Context, g token.Grant, name string) (string, error) {
	own := ownName("", name)
	var hashed []string
	if prefix := g.Tenant + "-"; g.Tenant != "" && !strings.HasPrefix(own, prefix) {
		hashed = append(hashed, ownName(prefix, name))
	}
	if own != name && actor.CheckName("", name) == nil { // It has a tagSeparator, which Torpor's own names may.
		hashed = append(hashed, own)
		own = name
	}
	for _, candidate := range hashed {
		exists := false
		err := s.eachTemplate(ctx, candidate, "", func(actor.Template) bool {
			exists = true
			return false
		})
		if exists || err != nil {
			return candidate, err
		}
	}
	return own, nil
}

// findTagged is findName for NAME or NAME:TAG. It returns the name of that tag's template, or "" for an empty id.
func (s *Server) findTagged(ctx context.Context, g token.Grant, id string) (string, error) {
	if id == "" {
		return "", nil
	}
	name, tag := splitTag(id)
	own, err := s.findName(ctx, g, name)
	return nameOfTag(own, tag), err
}

func splitTag(id string) (name, tag string) {
	if name, tag, hasTag := strings.Cut(id, ":"); hasTag {
		return name, tag
	}
	return id, defaultTag
}

// nameOfTag returns Torpor's name for a tag. One that a name cannot hold as it is, such as v1.0, gets a hash to tell it from v1-0.
func nameOfTag(name, tag string) string {
	if tag == defaultTag || tag == "latest" {
		return name
	}
	plain := notInNames.ReplaceAllString(strings.ToLower(tag), "-")
	if plain != tag {
		plain += "-" + hashOf(tag)[:6]
	}
	if len(name+tagSeparator+plain) > longestName {
		plain = hashOf(tag)
	}
	return name + tagSeparator + plain
}

// e2bName returns the id and the tag by which the SDK knows a template.
func e2bName(t actor.Template) (name, tag string) {
	tag = cmp.Or(t.Tag, defaultTag)
	if name, isHashed := strings.CutSuffix(t.Name, tagSeparator+hashOf(tag)); isHashed {
		return name, tag
	}
	return strings.TrimSuffix(t.Name, nameOfTag("", tag)), tag
}

// givenName returns what Provenance.E2BName keeps of a name.
func givenName(own, name string) string {
	if name == own {
		return ""
	}
	return name
}

func checkTags(name string, tags []string) error {
	if err := builder.CheckName(name); err != nil {
		return err
	}
	if strings.Contains(name, tagSeparator) || len(tags) == 0 || len(tags) > maxTags {
		return actor.Errorf(actor.BadRequest, "give a name that has no %s in it, and from 1 to %d tags", tagSeparator, maxTags)
	}
	for _, tag := range tags {
		if !tagPattern.MatchString(tag) || actor.CheckName("", nameOfTag(name, tag)) != nil {
			return actor.Errorf(actor.BadRequest,
				"%.80q is not a valid tag: use letters, digits, dots, hyphens and underscores, and a name of at most 49 characters", tag)
		}
	}
	return nil
}
