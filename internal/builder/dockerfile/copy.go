package dockerfile

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/shell"

	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/builder"
)

// copy plans a COPY. Its --link changes only how BuildKit caches, so it is taken and ignored.
func (s *stage) copy(c *instructions.CopyCommand, label string) (err error) {
	switch {
	case c.Parents:
		return unsupported("COPY --parents")
	case len(c.ExcludePatterns) > 0:
		return unsupported("COPY --exclude")
	case c.From != "" && len(c.SourceContents) > 0:
		return unsupported("a heredoc in COPY --from")
	case strings.Contains(c.From, "$"):
		return errors.New("a variable in --from is not supported: give the image a stage of its own, with FROM $IMAGE AS NAME")
	}
	op, err := s.copyOp(c.DestPath, c.Chown, c.Chmod)
	if err != nil {
		return err
	}
	st := s.addStep(label, op)
	if c.From == "" {
		st.Files, err = s.localFiles(c.SourcesAndDest, false)
		return err
	}
	st.Sources = c.SourcePaths
	st.From, err = s.copiedFrom(c.From)
	return err
}

// addFiles plans an ADD, which is a COPY that unpacks the tars that it names.
func (s *stage) addFiles(c *instructions.AddCommand, label string) error {
	isRemote := func(source string) bool { return strings.Contains(source, "://") || strings.HasPrefix(source, "git@") }
	switch {
	case slices.ContainsFunc(c.SourcePaths, isRemote):
		return errors.New("ADD of a URL or a git repository is not supported: fetch it with RUN")
	case c.Checksum != "":
		return unsupported("ADD --checksum")
	case c.KeepGitDir != nil:
		return unsupported("ADD --keep-git-dir")
	case len(c.ExcludePatterns) > 0:
		return unsupported("ADD --exclude")
	}
	op, err := s.copyOp(c.DestPath, c.Chown, c.Chmod)
	if err != nil {
		return err
	}
	s.addStep(label, op).Files, err = s.localFiles(c.SourcesAndDest, c.Unpack == nil || *c.Unpack)
	return err
}

func (s *stage) copyOp(dest, chown, chmod string) (step.Op, error) {
	c, err := builder.NewCopy(dest, s.absolute, chmod)
	return step.Op{User: chown, Copy: c}, err
}

// localFiles returns the files of the context and the heredocs that an instruction names.
func (s *stage) localFiles(c instructions.SourcesAndDest, unpack bool) (*builder.Files, error) {
	lex := shell.NewLex(s.escape)
	lex.SkipProcessQuotes = true
	if err := c.ExpandRaw(expanderOf(lex, s.variables())); err != nil {
		return nil, err
	}
	return builder.NewFiles(func(visit step.Visitor) error {
		visitSource := visit
		if unpack {
			visitSource = unpacking(visit)
		}
		if err := s.context.Walk(c.SourcePaths, visitSource); err != nil {
			return err
		}
		for _, doc := range c.SourceContents {
			h := &tar.Header{Typeflag: tar.TypeReg, Name: path.Base(doc.Path), Mode: 0o644, Size: int64(len(doc.Data)), ModTime: time.Now()}
			step.MarkAsSource(h)
			if err := visit(h, strings.NewReader(doc.Data)); err != nil {
				return err
			}
		}
		return nil
	})
}

// unpacking shows visit the entries of each source that is a tar, in place of that source. The contents decide, and not the name.
func unpacking(visit step.Visitor) step.Visitor {
	return func(h *tar.Header, data io.Reader) error {
		file, canRewind := data.(io.ReadSeeker)
		if !step.IsSource(h) || !canRewind {
			return visit(h, data)
		}
		isTar, err := builder.WalkTar(file, visit)
		if isTar && err != nil {
			return fmt.Errorf("%s: %w", h.Name, err)
		}
		if isTar {
			return nil
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return visit(h, file)
	}
}
