package dockerfile

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"
	"github.com/moby/buildkit/frontend/dockerfile/shell"

	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/builder"
)

// stage is one stage of a Dockerfile, as far as it has been planned. A stage that begins with it starts as a copy,
// so its slices are never changed in place.
type stage struct {
	*planner
	*builder.Stage
	// variables has those that an instruction sees, as KEY=VALUE. Of an ARG and an ENV, the later wins.
	variables []string
	ports     []int
	// setsCommand is set if the Dockerfile has given it a CMD or an ENTRYPOINT, and setsCmd if this very stage has a CMD.
	setsCommand, setsCmd bool
}

func (s *stage) addStep(label string, op step.Op) *builder.Step {
	st := &builder.Step{Label: label, Op: op}
	s.Steps = append(s.Steps, st)
	return st
}

// add plans one instruction.
func (s *stage) add(c instructions.Command, label string) (err error) {
	switch c := c.(type) {
	case *instructions.ArgCommand:
		s.variables, err = s.declare(s.variables, c)
		return err
	case *instructions.RunCommand:
		return s.run(c, label)
	case instructions.SupportsSingleWordExpansion:
		if err := c.Expand(s.expander(s.variables)); err != nil {
			return err
		}
	}
	switch c := c.(type) {
	case *instructions.EnvCommand:
		for _, pair := range c.Env {
			s.Config.Env = builder.MergeEnv(s.Config.Env, []string{pair.String()})
			s.variables = builder.MergeEnv(s.variables, []string{pair.String()})
		}
	case *instructions.UserCommand:
		s.Config.User = c.User
	case *instructions.ShellCommand:
		s.Config.Shell = c.Shell
	case *instructions.WorkdirCommand:
		s.Config.Workdir = s.absolute(c.Path)
		s.addStep(label, step.Op{User: s.Config.User, Folders: []string{s.Config.Workdir}})
	case *instructions.VolumeCommand:
		var folders []string
		for _, volume := range c.Volumes {
			folders = append(folders, path.Join("/", volume))
		}
		s.addStep(label, step.Op{Folders: folders})
	case *instructions.CopyCommand:
		return s.copy(c, label)
	case *instructions.AddCommand:
		return s.addFiles(c, label)
	case *instructions.CmdCommand:
		s.Config.Cmd = s.commandLine(c.ShellDependantCmdLine)
		s.setsCommand, s.setsCmd = true, true
	case *instructions.EntrypointCommand:
		s.Config.Entrypoint = s.commandLine(c.ShellDependantCmdLine)
		s.setsCommand = true
		if !s.setsCmd {
			s.Config.Cmd = nil
		}
	case *instructions.ExposeCommand:
		return s.expose(c.Ports)
	case *instructions.LabelCommand, *instructions.MaintainerCommand, *instructions.HealthCheckCommand, *instructions.StopSignalCommand:
		s.notes = append(s.notes, label+": this has no effect on a template")
	default:
		return unsupported(strings.ToUpper(c.Name()))
	}
	return nil
}

func unsupported(what string) error { return fmt.Errorf("%s is not supported", what) }

// absolute starts a relative path from the working folder.
func (s *stage) absolute(name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join("/", s.Config.Workdir, name)
}

func (s *stage) inShell(line string) []string {
	if len(s.Config.Shell) == 0 {
		return []string{"/bin/sh", "-c", line}
	}
	return slices.Concat(s.Config.Shell, []string{line})
}

func (s *stage) commandLine(c instructions.ShellDependantCmdLine) []string {
	if c.PrependShell {
		return s.inShell(strings.Join(c.CmdLine, " "))
	}
	return c.CmdLine
}

// isProxyArg reports whether a --build-arg is one that commands get with no ARG.
func isProxyArg(name string) bool {
	return slices.Contains([]string{"http_proxy", "https_proxy", "ftp_proxy", "no_proxy", "all_proxy"}, strings.ToLower(name))
}

func (s *stage) run(c *instructions.RunCommand, label string) error {
	for _, flag := range slices.Sorted(slices.Values(c.FlagsUsed)) {
		if flag != "network" && flag != "mount" {
			return unsupported("RUN --" + flag)
		}
	}
	if len(c.CmdLine) == 0 {
		return errors.New("it has no command")
	}
	var proxies []string
	for _, name := range slices.Sorted(maps.Keys(s.Args)) {
		if isProxyArg(name) {
			proxies = append(proxies, name+"="+s.Args[name])
		}
	}
	run := &step.Run{Env: builder.MergeEnv(proxies, s.variables), Dir: s.Config.Workdir}
	switch {
	case len(c.Files) == 0:
		run.Args = s.commandLine(c.ShellDependantCmdLine)
	case parser.MustParseHeredoc(c.CmdLine[0]) == nil:
		// The heredocs are input to a command, so the shell gets them back as they were written.
		line := c.CmdLine[0]
		for _, file := range c.Files {
			line += "\n" + file.Data + file.Name
		}
		run.Args = s.inShell(line)
	default:
		script := c.Files[0].Data
		if c.Files[0].Chomp {
			script = parser.ChompHeredocContent(script)
		}
		if strings.HasPrefix(script, "#!") {
			run.Script = script
		} else {
			run.Args = s.inShell(script)
		}
	}
	mounts, err := s.mounts(c)
	for _, m := range mounts {
		run.Mounts = append(run.Mounts, m.Mount)
	}
	st := s.addStep(label, step.Op{User: s.Config.User, Run: run})
	st.Mounts = mounts
	st.Offline = instructions.GetNetwork(c) == instructions.NetworkNone
	if instructions.GetNetwork(c) == instructions.NetworkHost {
		s.notes = append(s.notes, label+": this has the network of every other step")
	}
	return err
}

// expose notes the TCP ports. Of a range it notes both ends, which is enough to show that there are several.
func (s *stage) expose(words []string) error {
	for _, word := range words {
		ports, err := shell.NewLex(s.escape).ProcessWords(word, shell.EnvsFromSlice(s.variables))
		if err != nil {
			return err
		}
		for _, port := range ports {
			numbers, protocol, _ := strings.Cut(port, "/")
			for number := range strings.SplitSeq(numbers, "-") {
				n, err := strconv.ParseUint(number, 10, 16)
				if err != nil || n == 0 {
					return fmt.Errorf("%q is not a port from 1 to 65535", port)
				}
				if protocol == "" || strings.EqualFold(protocol, "tcp") {
					s.ports = append(slices.Clip(s.ports), int(n))
				}
			}
		}
	}
	return nil
}
