package dockerfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/patternmatcher"
	"github.com/moby/patternmatcher/ignorefile"

	"github.com/torpor-dev/torpor/internal/agent/step"
)

// buildContext is the folder that a Dockerfile copies from, without what its .dockerignore leaves out.
type buildContext struct{ step.Tree }

// openContext reads the Dockerfile's own DOCKERFILE.dockerignore, or else the folder's.
func openContext(folder, dockerfile string) (buildContext, error) {
	if info, err := os.Stat(folder); err != nil || !info.IsDir() {
		return buildContext{}, fmt.Errorf("the context must be a folder, and %s is none", folder)
	}
	file := dockerfile + ".dockerignore"
	text, err := readText(file)
	if errors.Is(err, fs.ErrNotExist) {
		file = filepath.Join(folder, ".dockerignore")
		text, err = readText(file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return buildContext{}, err
	}
	patterns, err := ignorefile.ReadAll(bytes.NewReader(text))
	var ignored *patternmatcher.PatternMatcher
	if err == nil {
		ignored, err = patternmatcher.New(patterns)
	}
	if err != nil {
		return buildContext{}, fmt.Errorf("%s: %w", file, err)
	}
	omit := func(name string, isFolder bool) (omit, lookInside bool, err error) {
		omit, err = ignored.MatchesOrParentMatches(name)
		mayMatchInside := func(p *patternmatcher.Pattern) bool {
			return p.Exclusion() && (strings.ContainsAny(p.String(), `*?[\`) || strings.HasPrefix(p.String(), name+"/"))
		}
		return omit, omit && isFolder && slices.ContainsFunc(ignored.Patterns(), mayMatchInside), err
	}
	return buildContext{step.Tree{Root: folder, Omit: omit}}, nil
}
