package dockerfile

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/shell"

	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/builder"
)

// copy plans a COPY. Its --link changes only how BuildKit caches, so it is taken and ignored.
func (s *stage) copy(c *instructions.CopyCommand, label string) (err error) {
	switch {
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
	selected := step.Selection{Sources: c.SourcePaths, Exclude: c.ExcludePatterns, Parents: c.Parents}
	if len(c.SourceContents) > 0 {
		st.Files, err = s.withHeredocs(c.SourcesAndDest, func(visit step.Visitor) error { return s.context.Walk(selected, visit) })
	} else {
		st.Input, err = s.input(c.From, selected)
	}
	return err
}

// input returns some files of the stage, image or template from, or of the context if that is empty.
func (s *stage) input(from string, selected step.Selection) (input builder.Input, err error) {
	if from == "" {
		input.Files, err = builder.NewFiles(func(visit step.Visitor) error { return s.context.Walk(selected, visit) })
		return input, err
	}
	input.Selection = selected
	input.From, err = s.copiedFrom(from)
	return input, err
}

// addFiles plans an ADD, which is a COPY that also takes URLs, and unpacks the context's tars.
func (s *stage) addFiles(c *instructions.AddCommand, label string) error {
	op, err := s.copyOp(c.DestPath, c.Chown, c.Chmod)
	if err != nil {
		return err
	}
	local := step.Selection{Exclude: c.ExcludePatterns}
	var downloads []download
	for _, source := range c.SourcePaths {
		switch {
		case isGit(source):
			return errors.New("ADD of a git repository is not supported: clone it with RUN")
		case isURL(source):
			d, err := fetch(s.ctx, source, c.Checksum)
			if err != nil {
				return err
			}
			downloads = append(downloads, d)
		case c.Checksum != "":
			return errors.New("--checksum is only for a URL")
		default:
			local.Sources = append(local.Sources, source)
		}
	}
	s.addStep(label, op).Files, err = s.withHeredocs(c.SourcesAndDest, func(visit step.Visitor) error {
		visitor := func(unpacksByDefault bool) step.Visitor {
			if *cmp.Or(c.Unpack, &unpacksByDefault) {
				return unpacking(visit)
			}
			return visit
		}
		for _, d := range downloads {
			if err := d.walk(visitor(false)); err != nil {
				return err
			}
		}
		return s.context.Walk(local, visitor(true))
	})
	return err
}

func (s *stage) copyOp(dest, chown, chmod string) (step.Op, error) {
	c, err := builder.NewCopy(dest, s.absolute, chmod)
	return step.Op{User: chown, Copy: c}, err
}

// withHeredocs returns the files that walk shows, and then an instruction's heredocs.
func (s *stage) withHeredocs(c instructions.SourcesAndDest, walk func(step.Visitor) error) (*builder.Files, error) {
	lex := shell.NewLex(s.escape)
	lex.SkipProcessQuotes = true
	if err := c.ExpandRaw(expanderOf(lex, s.variables)); err != nil {
		return nil, err
	}
	return builder.NewFiles(func(visit step.Visitor) error {
		if err := walk(visit); err != nil {
			return err
		}
		for _, doc := range c.SourceContents {
			if err := builder.VisitFile(tar.Header{Name: path.Base(doc.Path), Mode: 0o644}, []byte(doc.Data), visit); err != nil {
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
