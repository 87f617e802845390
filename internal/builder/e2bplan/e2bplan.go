// Package e2bplan turns the template that E2B's SDK sends into the stages that package builder builds.
package e2bplan

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/template/base"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Template is the body of the call that starts a build.
type Template struct {
	FromImage, FromTemplate string
	FromImageRegistry       map[string]string
	Steps                   []Step
	StartCmd, ReadyCmd      string
	// Force runs every step again.
	Force bool
	// Dial is as in rootfs.Source. The server sets it.
	Dial rootfs.Dialer `json:"-"`
}

// Step is one instruction.
type Step struct {
	Type  string
	Args  []string
	Force bool
	// FilesHash is the key of a COPY's upload.
	FilesHash string
	// These tell the SDK itself how to upload.
	ForceUpload, ResolveSymlinks, Gzip bool
}

// defaultUser is who runs the steps, until one names another.
const defaultUser = "user"

const rootsHome = "/root"

// These bound a template, since a node checks it before the build has a process of its own. They are judgements, but for Linux's PATH_MAX.
const (
	mostSteps     = 1000
	mostVariables = 1000
	longestPath   = 4096
	// MostVariableBytes is for all the values that the steps set, once the variables in those have been put in.
	MostVariableBytes = 1 << 20
)

var accountName = regexp.MustCompile(`^[a-zA-Z_][a-zA-Z0-9_-]{0,31}$`)

// Plan is a Template that is ready to be built.
type Plan struct {
	Stage *builder.Stage
	// Spec has the network, and the command that runs the start command.
	Spec client.Spec
	// positions has the name by which the SDK knows each step. It is nil in a mere check, which keeps no steps.
	positions map[*builder.Step]string
	// env has the variables of the steps. Unlike a Dockerfile's, they do not last beyond the build.
	env []string
	// variablesSet and variableBytes count against mostVariables and MostVariableBytes.
	variablesSet, variableBytes int
	// patternWork counts against mostPatternWork.
	patternWork int
}

// ErrUnsupported is in the errors of Check that are not the caller's mistake.
var ErrUnsupported = errors.New("is not supported")

// Check refuses what cannot be built. It calls nothing.
func (t Template) Check() error {
	if kind := t.FromImageRegistry["type"]; kind != "" && kind != "registry" {
		return fmt.Errorf("a registry of the type %.20q %w: give fromImage a username and a password", kind, ErrUnsupported)
	}
	if (t.FromImage == "") == (t.FromTemplate == "") {
		return errors.New("give either fromImage or fromTemplate")
	}
	if len(t.Steps) > mostSteps {
		return fmt.Errorf("a build may have %d steps: join some of them", mostSteps)
	}
	return (&Plan{Stage: builder.Scratch()}).addAll(t)
}

// Plan finds the image or the template that t begins with, and plans its steps.
//
// Preconditions: Check has passed. FromTemplate is a name of Torpor's.
func (t Template) Plan(ctx context.Context, api *client.Client) (*Plan, error) {
	from, err := t.open(ctx, api)
	if err != nil {
		return nil, err
	}
	p := &Plan{Stage: from.Child(from.Label), positions: map[*builder.Step]string{}, env: from.Config.Env}
	p.Spec = client.Spec{Warm: true, AllowEgress: base.Spec().AllowEgress}
	if from.Template != nil {
		p.Spec.AllowEgress = from.Template.AllowEgress
		p.Spec.Privileged = from.Template.Privileged
	}
	p.dropRootsDefaults(from.Template)
	if from.Template == nil || from.Config.User == "" {
		p.setUser("base", defaultUser, t.Force)
	}
	err = p.addAll(t)
	if err == nil && p.Spec.Command == nil && from.Template != nil && hasStart(from.Template.Spec) {
		p.Spec.Command, p.Spec.Port = startProgram, protocol.ReadyPort // The start command is among the files already.
	}
	return p, err
}

// dropRootsDefaults keeps from a sandbox's commands what many images say, and mean only for root. from is nil for an image.
func (p *Plan) dropRootsDefaults(from *client.Template) {
	config := &p.Stage.Config
	wasSetBySDK := from != nil && from.E2BBuild != "" && strings.Contains(p.values()[protocol.Stated], "PWD")
	if config.Workdir == "/" && !wasSetBySDK {
		config.Workdir = ""
	}
	config.Env = slices.DeleteFunc(slices.Clone(config.Env), func(pair string) bool {
		name, _, _ := strings.Cut(pair, "=")
		return pair == "HOME="+rootsHome || name == "USER" || name == "LOGNAME" || name == protocol.Stated
	})
}

func (t Template) open(ctx context.Context, api *client.Client) (*builder.Stage, error) {
	switch {
	case t.FromTemplate != "":
		return builder.FromTemplate(ctx, api, t.FromTemplate)
	case strings.TrimSuffix(t.FromImage, ":latest") == "e2bdev/base": // The SDK names this image unless it is told another.
		return builder.FromTemplate(ctx, api, base.Name)
	}
	login := authn.Anonymous // The node's own logins are not the caller's to use.
	if given := t.FromImageRegistry; given != nil {
		login = &authn.Basic{Username: given["username"], Password: given["password"]}
	}
	return builder.FromImage(ctx, rootfs.Source{Image: t.FromImage, Login: login, Dial: t.Dial})
}

// PositionOf returns the name by which the SDK knows the step that a build failed at.
func (p *Plan) PositionOf(err error) string {
	if failed, ok := errors.AsType[*builder.StepError](err); ok {
		return p.positions[failed.Step]
	}
	return "finalize"
}

func (p *Plan) addStep(position, label string, op step.Op, force bool) *builder.Step {
	label = fmt.Sprintf("Step %s: %.100s", position, strings.Join(strings.Fields(label), " "))
	st := &builder.Step{Label: label, Op: op, Force: force}
	if p.positions != nil {
		p.Stage.Steps = append(p.Stage.Steps, st)
		p.positions[st] = position
	}
	return st
}

func (p *Plan) addAll(t Template) error {
	for i, s := range t.Steps {
		s.Force = s.Force || t.Force
		if err := p.add(strconv.Itoa(i+1), s); err != nil {
			return fmt.Errorf("step %d, %.20s: %w", i+1, s.Type, err)
		}
	}
	if t.StartCmd == "" && t.ReadyCmd == "" {
		return nil
	}
	return p.addStart(t)
}

// argsWithVariables lists the paths and the users among each kind of step's arguments. A command's own shell expands its variables.
var argsWithVariables = map[string][]int{"USER": {0}, "WORKDIR": {0}, "COPY": {1, 2}}

func (p *Plan) add(position string, s Step) error {
	arg := func(i int) string {
		if i < len(s.Args) {
			return s.Args[i]
		}
		return ""
	}
	if arg(0) == "" {
		return errors.New("it has no argument")
	}
	s.Args = slices.Clone(s.Args)
	for _, i := range argsWithVariables[s.Type] {
		if arg(i) == "" {
			continue
		}
		if p.values()["HOME"] == "" {
			s.Args[i] = leadingHome.ReplaceAllString(arg(i), step.Home+"$2")
		}
		expanded, err := p.expand(arg(i), longestPath)
		switch {
		case errors.Is(err, errNoRoom):
			return fmt.Errorf("a path or a user may have %d bytes", longestPath)
		case err != nil:
			return err
		case expanded != "":
			s.Args[i] = expanded
		case p.positions != nil: // A mere check lacks the image's variables.
			return fmt.Errorf("%.100q is empty once its variables have been put in", arg(i))
		}
	}
	config := &p.Stage.Config
	switch s.Type {
	case "RUN":
		run := &step.Run{Args: inLoginShell(arg(0)), Env: p.shellEnv(), Dir: cmp.Or(config.Workdir, step.Home)}
		p.addStep(position, "RUN "+arg(0), step.Op{User: cmp.Or(arg(1), config.User), Run: run}, s.Force)
	case "ENV":
		for i := 0; i < len(s.Args); i += 2 {
			if err := p.setVariable(arg(i), arg(i+1)); err != nil {
				return err
			}
		}
	case "USER":
		p.setUser(position, arg(0), s.Force)
	case "WORKDIR":
		config.Workdir = p.ofCurrentUser(p.absolute(arg(0)))
		if len(config.Workdir) > longestPath {
			return fmt.Errorf("a path may have %d bytes", longestPath)
		}
		p.addStep(position, "WORKDIR "+arg(0), step.Op{User: config.User, Folders: []string{config.Workdir}}, s.Force)
	case "COPY":
		if arg(1) == "" || s.FilesHash == "" {
			return errors.New("it needs a destination and a filesHash")
		}
		c, err := builder.NewCopy(arg(1), p.absolute, arg(3))
		if err != nil {
			return err
		}
		st := p.addStep(position, "COPY "+arg(0)+" "+arg(1), step.Op{User: cmp.Or(arg(2), config.User), Copy: c}, s.Force)
		st.From = builder.Uploaded(s.FilesHash, "The files of step "+position)
		// The SDK has uploaded only the files that match.
		st.Sources = []string{path.Join(builder.UploadFolder, step.BeforeWildcards(arg(0)))}
	default:
		return fmt.Errorf("this kind of step %w", ErrUnsupported)
	}
	return nil
}

// setUser makes a user's account if it has none.
func (p *Plan) setUser(position, user string, force bool) {
	p.Stage.Config.User = user
	if accountName.MatchString(user) {
		p.addStep(position, "USER "+user, step.Op{Account: user}, force)
	}
}

// absolute starts a relative path from the working folder, which is at first the user's home.
func (p *Plan) absolute(name string) string {
	config := p.Stage.Config
	switch {
	case path.IsAbs(name):
		return path.Clean(name)
	case name == step.Home || strings.HasPrefix(name, step.Home+"/"):
		return step.Home + path.Clean("/"+name[1:])
	case config.Workdir == "":
		return p.ofCurrentUser(step.Home + path.Clean("/"+name))
	}
	return path.Join(config.Workdir, name)
}

// ofCurrentUser keeps a path in the home of the current user there, whoever runs a later step.
func (p *Plan) ofCurrentUser(name string) string {
	user, _, _ := strings.Cut(cmp.Or(p.Stage.Config.User, "root"), ":")
	if rest, ok := strings.CutPrefix(name, step.Home+"/"); ok {
		return step.Home + user + "/" + rest
	}
	return name
}

var leadingHome = regexp.MustCompile(`^\$(HOME|\{HOME\})(/|$)`)

func (p *Plan) setVariable(name, value string) error {
	p.variablesSet++
	if p.variablesSet > mostVariables {
		return fmt.Errorf("a build may set %d variables: put the rest in a file", mostVariables)
	}
	value, err := p.expand(value, MostVariableBytes-p.variableBytes)
	if errors.Is(err, errNoRoom) {
		return fmt.Errorf("the values that a build sets may have %d KiB in all: put the rest in a file", MostVariableBytes>>10)
	}
	if err != nil {
		return fmt.Errorf("the value of %.100s: %w", name, err)
	}
	p.variableBytes += len(value)
	p.env = builder.MergeEnv(p.env, []string{name + "=" + value})
	return nil
}

// expand puts variables into text as root's shell would, since E2B does. It returns errNoRoom beyond room bytes.
func (p *Plan) expand(text string, room int) (string, error) {
	values := p.values()
	for name, value := range map[string]string{"HOME": rootsHome, "USER": "root", "PATH": protocol.DefaultPath} {
		values[name] = cmp.Or(values[name], value)
	}
	e := expansion{values: values, partial: p.positions == nil, room: room, patternWork: &p.patternWork}
	text, err := e.expand(text)
	if err == nil && len(text) > room {
		err = errNoRoom
	}
	return text, err
}

func (p *Plan) values() map[string]string {
	values := make(map[string]string, len(p.env))
	for _, pair := range p.env {
		name, value, _ := strings.Cut(pair, "=")
		values[name] = value
	}
	return values
}

// inLoginShell runs a line as the SDK's commands run. It needs shellEnv.
func inLoginShell(line string) []string {
	if line == "" {
		return nil
	}
	return []string{"/bin/bash", "-l", "-c", protocol.RestorePath + "; " + line}
}

func (p *Plan) shellEnv() []string {
	return append(slices.Clip(p.env), "TORPOR_PATH="+p.values()["PATH"])
}

// addStart puts the start command in a file, since its variables may be secrets, and every observer can list a template's command.
func (p *Plan) addStart(t Template) error {
	config := p.Stage.Config
	start := protocol.StartCommand{Command: inLoginShell(t.StartCmd), Ready: inLoginShell(t.ReadyCmd), Env: p.shellEnv()}
	start.Dir = cmp.Or(config.Workdir, step.Home)
	text, err := json.Marshal(start)
	if err != nil {
		return err
	}
	st := p.addStep("finalize", "the start command", step.Op{User: config.User, Copy: &step.Copy{Dest: protocol.StartFile}}, false)
	st.Files, err = builder.OneFile(tar.Header{Name: path.Base(protocol.StartFile), Mode: 0o400}, text)
	p.Spec.Command, p.Spec.Port = startProgram, protocol.ReadyPort
	return err
}

// startProgram is the command of a template that has a start command.
var startProgram = []string{protocol.Program, "start"}

func hasStart(spec client.Spec) bool {
	return slices.Equal(spec.Command, base.UnderAgent(client.Spec{Command: startProgram, User: base.UserOf(spec)}).Command)
}
