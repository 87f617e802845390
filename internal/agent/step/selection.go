package step

import (
	"cmp"
	"fmt"
	"path"
	"strings"

	"github.com/moby/patternmatcher"
)

// Selection says which files of a Tree a copy takes.
type Selection struct {
	// Sources are paths from the tree's root. They may have the wildcards of path.Match.
	Sources []string
	// Exclude has patterns as in .dockerignore, which start from each source.
	Exclude []string `json:",omitzero"`
	// Parents keeps the folders that lead to each source, or those after its "/./". A source may then have the wildcard **.
	Parents bool `json:",omitzero"`
}

const wildcards = "*?["

// BeforeWildcards returns the folder that a pattern searches, or all of a plain path. The result is absolute.
func BeforeWildcards(pattern string) string {
	if at := strings.IndexAny(pattern, wildcards+"{"); at >= 0 {
		pattern = path.Dir(pattern[:at] + "x")
	}
	return path.Clean("/" + pattern)
}

func fromRoot(name string) string { return path.Join(".", path.Clean("/"+name)) }

// isWithin reports whether an absolute name is a folder's own, or below it.
func isWithin(name, folder string) bool {
	return folder == "/" || strings.HasPrefix(name+"/", folder+"/")
}

// walkWithParents walks the folder that a source's kept path starts from, and leaves out all that the source does not name.
func (t Tree) walkWithParents(source string, exclude []string, visit Visitor) error {
	start, pattern, hasStart := strings.Cut(source, "/./")
	if !hasStart {
		start, pattern = "/", source
	}
	start = path.Clean("/" + start)
	wanted, err := patternmatcher.New([]string{cmp.Or(path.Clean("/" + pattern)[1:], "**")})
	if err != nil {
		return fmt.Errorf("%q: %w", source, err)
	}
	searched := path.Join(start, BeforeWildcards(pattern))
	found := false
	narrowed := t
	narrowed.Omit = func(name string, isFolder bool) (omit, lookInside bool, err error) {
		if omit, lookInside, err = t.Omit(name, isFolder); omit || err != nil {
			return omit, lookInside, err
		}
		matches, err := wanted.MatchesOrParentMatches(fromRoot(strings.TrimPrefix("/"+name, start)))
		found = found || matches
		return !matches && !isWithin(searched, "/"+name), isWithin("/"+name, searched), err
	}
	err = narrowed.Walk(Selection{Sources: []string{start}, Exclude: exclude}, visit)
	if err == nil && !found && !strings.ContainsAny(pattern, wildcards) {
		return missing(source)
	}
	return err
}

func missing(source string) error {
	return fmt.Errorf("%q is not among the files to copy from: it is missing, or .dockerignore leaves it out", source)
}
