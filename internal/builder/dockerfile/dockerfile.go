// Package dockerfile turns a Dockerfile into the stages that package builder builds. BuildKit's own packages parse it.
//
// All variables are known before anything runs: they come from the Dockerfile, its arguments and the images' configurations.
// So Plan finds each unsupported instruction and each missing file before the first step.
package dockerfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"
	"github.com/moby/buildkit/frontend/dockerfile/shell"

	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/support/textfile"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Options say what to build.
type Options struct {
	// File is the path of the Dockerfile, and Context that of the folder which its copies take files from.
	File, Context string
	// Args has the values of --build-arg.
	Args map[string]string
	// Secrets has the values of --secret, by their ids.
	Secrets map[string][]byte
	// Target names the stage to build. If it is empty, that is the last.
	Target string
	// Open returns the stage of an image or a template that the Dockerfile names.
	Open func(ctx context.Context, name string) (*builder.Stage, error)
}

// Plan is a Dockerfile that is ready to be built.
type Plan struct {
	Stage *builder.Stage
	// Command is the ENTRYPOINT and the CMD, if the Dockerfile itself sets either. Ports are the TCP ports that it exposes, the lowest first.
	Command []string
	Ports   []int
	// Notes tell of what has no effect.
	Notes []string
}

// maxText bounds a Dockerfile or a .dockerignore, so that a wrong file is refused quickly.
const maxText = 1 << 20

// readText reads a file as an editor on any system may have saved it.
func readText(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxText+1))
	if len(text) > maxText {
		return nil, fmt.Errorf("%s is larger than %d MiB", path, maxText>>20)
	}
	if err == nil {
		text, err = textfile.Decode(text)
	}
	lineEnd := "\r\n"
	if !bytes.Contains(text, []byte("\n")) { // In any other file, a lone CR is part of its line.
		lineEnd = "\r"
	}
	return bytes.ReplaceAll(text, []byte(lineEnd), []byte("\n")), err
}

// planner holds what the stages of one Dockerfile share.
type planner struct {
	Options
	ctx     context.Context
	context buildContext
	escape  rune
	stages  []instructions.Stage
	// globals has the arguments that are declared before the first FROM, as KEY=VALUE.
	globals []string
	// planned has the stages that are done, by their place in the file, and nil for those that are under way.
	planned map[int]*stage
	opened  map[string]*builder.Stage
	// declared has the names of the arguments that have been met.
	declared map[string]bool
	notes    []string
}

// platformArgs are the arguments that every build has.
var platformArgs = []string{
	"TARGETPLATFORM=linux/amd64", "TARGETOS=linux", "TARGETARCH=amd64", "TARGETVARIANT=",
	"BUILDPLATFORM=linux/amd64", "BUILDOS=linux", "BUILDARCH=amd64", "BUILDVARIANT=",
}

// dockersSyntax matches the front ends whose language this is.
var dockersSyntax = regexp.MustCompile(`^(docker\.io/)?docker/dockerfile(-upstream)?([:@]|$)`)

// Read plans the target stage, and the stages that it needs.
func Read(ctx context.Context, o Options) (Plan, error) {
	p := &planner{Options: o, ctx: ctx, planned: map[int]*stage{}, opened: map[string]*builder.Stage{}, declared: map[string]bool{}}
	var err error
	if p.context, err = openContext(o.Context, o.File); err != nil {
		return Plan{}, err
	}
	if err := p.parse(); err != nil {
		return Plan{}, err
	}
	target, found := len(p.stages)-1, true
	if o.Target != "" {
		target, found = findStage(p.stages, o.Target)
	}
	if !found {
		return Plan{}, fmt.Errorf("%s has no stage called %q", o.File, o.Target)
	}
	s, err := p.stage(target)
	if err != nil {
		return Plan{}, err
	}
	for _, name := range slices.Sorted(maps.Keys(o.Args)) {
		if !p.declared[name] && !isProxyArg(name) {
			p.notes = append(p.notes, fmt.Sprintf("No stage of the build has an ARG %s", name))
		}
	}
	plan := Plan{Stage: s.Stage, Ports: slices.Compact(slices.Sorted(slices.Values(s.ports))), Notes: p.notes}
	if s.setsCommand {
		plan.Command = rootfs.CommandOf(s.Config.Entrypoint, s.Config.Cmd)
	}
	return plan, nil
}

// findStage returns the place of the last stage that has a name.
func findStage(stages []instructions.Stage, name string) (index int, found bool) {
	for i, s := range slices.Backward(stages) {
		if strings.EqualFold(s.Name, name) {
			return i, true
		}
	}
	return -1, false
}

func (p *planner) parse() error {
	text, err := readText(p.File)
	if err != nil {
		return err
	}
	if syntax, _, _, ok := parser.DetectSyntax(text); ok && !dockersSyntax.MatchString(syntax) {
		return fmt.Errorf("%s: the syntax %q is not supported: only docker/dockerfile is", p.File, syntax)
	}
	parsed, err := parser.Parse(bytes.NewReader(text))
	var globals []instructions.ArgCommand
	if err == nil {
		p.stages, globals, err = instructions.Parse(parsed.AST, nil)
	}
	if at, ok := errors.AsType[*parser.LocationError](err); ok && len(at.Locations) > 0 && len(at.Locations[0]) > 0 {
		return fmt.Errorf("%s:%d: %w", p.File, max(1, at.Locations[0][0].Start.Line), at.Unwrap())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", p.File, err)
	}
	if len(p.stages) == 0 {
		return fmt.Errorf("%s has no FROM", p.File)
	}
	p.escape = parsed.EscapeToken
	p.globals = platformArgs
	for _, c := range globals {
		if p.globals, err = p.declare(p.globals, &c); err != nil {
			return fmt.Errorf("%s: %w", p.label(c.Location(), c.String()), err)
		}
	}
	return nil
}

// declare returns args with those of an ARG. A value comes from --build-arg, or the instruction, or the ARG before the first FROM.
func (p *planner) declare(args []string, c *instructions.ArgCommand) ([]string, error) {
	for _, arg := range c.Args {
		p.declared[arg.Key] = true
		value, isSet := p.Args[arg.Key]
		if !isSet && arg.Value != nil {
			var err error
			if value, err = p.expander(args)(*arg.Value); err != nil {
				return nil, err
			}
			isSet = true
		}
		if !isSet {
			value, isSet = shell.EnvsFromSlice(p.globals).Get(arg.Key)
		}
		if isSet {
			args = builder.MergeEnv(args, []string{arg.Key + "=" + value})
		}
	}
	return args, nil
}

// expander returns the function that puts variables into a word, and takes its quotes off.
func (p *planner) expander(env []string) instructions.SingleWordExpander {
	return expanderOf(shell.NewLex(p.escape), env)
}

func expanderOf(lex *shell.Lex, env []string) instructions.SingleWordExpander {
	return func(word string) (string, error) {
		word, _, err := lex.ProcessWord(word, shell.EnvsFromSlice(env))
		return word, err
	}
}

// label names an instruction by its place and the start of its text.
func (p *planner) label(at []parser.Range, text string) string {
	text = strings.Join(strings.Fields(text), " ")
	if short := fmt.Sprintf("%.100s", text); short != text {
		text = short + "..."
	}
	return fmt.Sprintf("%s:%d: %s", p.File, at[0].Start.Line, text)
}

// located is an error that already says which instruction it is about.
type located struct{ error }

func locate(label string, err error) error {
	if _, done := err.(located); done || err == nil {
		return err
	}
	return located{fmt.Errorf("%s: %w", label, err)}
}

// stage plans the stage at a place in the file, once.
func (p *planner) stage(index int) (*stage, error) {
	if s, begun := p.planned[index]; begun && s == nil {
		return nil, fmt.Errorf("the stage %s needs its own files", cmp.Or(p.stages[index].Name, strconv.Itoa(index)))
	} else if begun {
		return s, nil
	}
	p.planned[index] = nil
	source := p.stages[index]
	label := p.label(source.Location, source.SourceCode)
	s, err := p.begin(index, label)
	if err != nil {
		return nil, locate(label, err)
	}
	for _, c := range source.Commands {
		label := p.label(c.Location(), fmt.Sprint(c))
		if err := s.add(c, label); err != nil {
			return nil, locate(label, err)
		}
	}
	p.planned[index] = s
	return s, nil
}

// begin plans a FROM.
func (p *planner) begin(index int, label string) (*stage, error) {
	expand := p.expander(p.globals)
	platform, err := expand(p.stages[index].Platform)
	if err != nil {
		return nil, err
	}
	if !slices.Contains([]string{"", "linux/amd64", "linux/x86_64", "amd64", "linux"}, platform) {
		return nil, fmt.Errorf("--platform=%s is not supported: actors run on linux/amd64", platform)
	}
	name, err := expand(p.stages[index].BaseName)
	if err != nil {
		return nil, err
	}
	if name == "" {
		return nil, errors.New("it names no image: give its ARG a value")
	}
	if earlier, ok := findStage(p.stages[:index], name); ok {
		parent, err := p.stage(earlier)
		if err != nil {
			return nil, err
		}
		s := *parent
		s.Stage = parent.Child(label)
		s.setsCmd = false
		return &s, nil
	}
	files, err := p.open(name)
	if err != nil {
		return nil, err
	}
	return &stage{planner: p, Stage: files.Child(label), variables: files.Config.Env}, nil
}

// open returns the files of an image or a template, once.
func (p *planner) open(name string) (s *builder.Stage, err error) {
	switch {
	case p.opened[name] != nil:
		return p.opened[name], nil
	case name == "scratch":
		s = builder.Scratch()
	default:
		s, err = p.Open(p.ctx, name)
	}
	p.opened[name] = s
	return s, err
}

// copiedFrom returns the stage that a --from names: by its name or its number, or else an image or a template.
func (p *planner) copiedFrom(name string) (*builder.Stage, error) {
	index, isStage := findStage(p.stages, name)
	if number, err := strconv.Atoi(name); err == nil && !isStage {
		if number < 0 || number >= len(p.stages) {
			return nil, fmt.Errorf("there is no stage %d", number)
		}
		index, isStage = number, true
	}
	if !isStage {
		return p.open(name)
	}
	s, err := p.stage(index)
	if err != nil {
		return nil, err
	}
	return s.Stage, nil
}
