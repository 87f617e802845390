//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/template/base"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

func init() { register("template", templateCreateCommand) }

func templateCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME (--rootfs DIR_OR_TAR | --image OCI_REF | --base) [flags] -- COMMAND...",
		Short: "Import a root file system, and boot COMMAND once to see its port accept",
		Args: func(cmd *cobra.Command, args []string) error {
			beforeDash := cmd.ArgsLenAtDash()
			onlyName := beforeDash == -1 && len(args) == 1
			if beforeDash != 1 && !onlyName {
				return usageError("give one name, and put -- before the guest's command\nUsage: %s", cmd.UseLine())
			}
			return actor.CheckName("template name", args[0])
		},
	}
	var src rootfs.Source
	spec := actor.Spec{Port: actor.DefaultPort, Memory: actor.DefaultMemory, Disk: actor.DefaultDisk}
	flags := cmd.Flags()
	flags.StringVar(&src.Path, "rootfs", "", "a folder or a tar that holds the root file system, or an image that was saved")
	flags.StringVar(&src.Image, "image", "", "an OCI image that holds it")
	// --base spares making a root file system. It is off because --rootfs and --image are the other sources of the files. Turn it on
	// when the tools of the template base are enough. Its gain was not measured. See journal/base.md.
	fromBase := flags.Bool("base", false, "use the files of the ready template base, and the agent")
	// --agent gives exec, shell, cp and E2B's SDK. It is off because a token that can call the actor can then run any command in it.
	// Turn it on for workspaces. It has no gain to measure. See journal/agent.md.
	withAgent := flags.Bool("agent", false, "add the guest agent, for exec, shell, cp and E2B's SDK. COMMAND may then be left out")
	flags.StringArrayVar(&src.Copies, "copy", nil, "add a file or folder, as `SRC:DST`; may be repeated")
	// --replace updates a template that is in use. It is off so that a mistyped name cannot change what another's actors start from.
	// Turn it on to ship a new version. It has no gain to measure. See journal/template-names.md.
	replace := flags.Bool("replace", false, "take the name from the template that has it. That one's actors keep it")
	specFlags(flags, &spec)

	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		name := args[0]
		*withAgent = *withAgent || *fromBase
		if *fromBase && !flags.Changed("memory") {
			spec.Memory = base.Spec().Memory
		}
		if *fromBase && !flags.Changed("disk") {
			spec.Disk = base.Spec().Disk
		}
		// The build cache stores each layer once, and its steps have the guest agent. A command line that was installed alone has none.
		agent, noAgent := agentProgram()
		byLayers := src.Image != "" && !*fromBase && noAgent == nil
		if *withAgent && !byLayers {
			if err := addAgent(&src, *fromBase); err != nil {
				return result{}, err
			}
		}
		if (src.Path == "") == (src.Image == "") {
			return result{}, errors.New("give either --rootfs or --image")
		}
		if err := checkSpecFlags(spec, flags); err != nil {
			return result{}, err
		}
		from := cmp.Or(src.Path, src.Image)
		progress(cmd).Say("Opening %s", from)
		files, image, layers, err := openFiles(cmd.Context(), src, byLayers, *withAgent)
		if err != nil {
			return result{}, err
		}
		defer files.Close()
		spec.Command = args[1:]
		// With the agent, the image's own command is not used. It is often a shell, which would end at once and take the agent with it.
		if len(spec.Command) == 0 && !*withAgent {
			spec.Command = image.Command
			if !flags.Changed("port") {
				spec.Port, err = exposedPort(image.Ports, spec)
			}
			if err != nil {
				return result{}, err
			}
		} else if len(spec.Command) == 0 && !flags.Changed("port") {
			spec.Port = protocol.Port
		}
		if len(spec.Command) == 0 && !*withAgent {
			return result{}, errors.New("give the guest's command after --, such as: -- python3 -m http.server 8080")
		}
		if *fromBase {
			image.Env = base.Spec().Env
		}
		spec.Env = builder.MergeEnv(image.Env, spec.Env)
		spec.Workdir = cmp.Or(spec.Workdir, image.Workdir)
		spec.User = image.User
		spec.Groups = image.Groups
		if *withAgent && image.NamesGroup {
			spec.User += protocol.OnlyGroup
		}
		if *withAgent {
			spec = base.UnderAgent(spec)
		}
		// An upload cannot be sent twice, so find a router that serves first.
		if _, err := c.Templates(cmd.Context()); err != nil {
			return result{}, err
		}
		var t client.Template
		req := client.TemplateRequest{Spec: spec, Provenance: provenanceOf(from, image.Digest), Replace: *replace}
		put := func(req client.TemplateRequest) (err error) {
			t, err = upload(cmd, c, name, req, files)
			return err
		}
		// The layers may take long, so a name that is taken is refused first.
		if _, free := c.Template(cmd.Context(), name); byLayers && (free != nil || *replace) {
			progress(cmd).Say("Importing the layers of %s that the cluster lacks", from)
			b := builder.Builder{API: c, Agent: agent, Log: io.Discard}
			err = b.OverLayers(cmd.Context(), from, layers, req, put)
		} else {
			err = put(req)
		}
		if err != nil && !flags.Changed("port") && strings.Contains(err.Error(), fmt.Sprint("port ", spec.Port)) && len(image.Ports) > 0 {
			err = fmt.Errorf("%w\nThe image exposes the ports %v: choose one with --port", err, image.Ports)
		}
		return says(t, "Created template %s", name), err
	})
}

// openFiles is rootfs.Open. With byLayers, the tar has only what goes over the image's layers, which are returned too.
func openFiles(ctx context.Context, src rootfs.Source, byLayers, withAgent bool) (io.ReadCloser, rootfs.Image, []rootfs.Layer, error) {
	if !byLayers {
		files, image, err := rootfs.Open(ctx, src)
		return files, image, nil, err
	}
	resolved, err := rootfs.Resolve(ctx, src)
	if err != nil {
		return nil, rootfs.Image{}, nil, err
	}
	var remove []string
	if !withAgent {
		remove = []string{path.Dir(protocol.Program)}
	}
	files, image, err := resolved.OpenRest(ctx, src, remove...)
	return files, image, resolved.Layers, err
}

// specFlags adds the flags that set a template's limits and environment. Their defaults are what spec has.
func specFlags(flags *pflag.FlagSet, spec *actor.Spec) {
	flags.IntVar(&spec.Port, "port", spec.Port, "where the guest serves HTTP. An image's own command gets the port that the image exposes")
	// --concurrent lets slow requests overlap. It is off because the guest must then guard its own state.
	// Turn it on for a web app, or a server with long polls. See journal/concurrent-requests.md.
	flags.BoolVar(&spec.Concurrent, "concurrent", false, "deliver requests to the template's own port at once, and not one at a time")
	// --privileged lets Docker run. It is off because it opens more of the sentry. Turn it on for guests that run containers
	// or mount buckets. See journal/privileged.md.
	flags.BoolVar(&spec.Privileged, "privileged", false, "let the guest run containers and mount file systems")
	// actor.Spec says what --keep-connection gains, and why it is off.
	flags.BoolVar(&spec.KeepConnection, "keep-connection", false,
		"send a request on the last one's connection, if that one had no body")
	flags.StringArrayVar(&spec.Env, "env", nil, "set a variable, as `KEY=VALUE`; may be repeated")
	flags.StringVar(&spec.Workdir, "workdir", "", "`folder` in which COMMAND starts (default: the image's, or /)")
	flags.StringArrayVar(&spec.AllowEgress, "allow-egress", nil,
		"let the guest reach `HOST[:PORT]`: a name, *.DOMAIN, an address, a range, or * for the public internet; may be repeated")
	flags.Var((*headerList)(&spec.EgressHeaders), "egress-header", headerUsage)
	// --warm spares each new actor its boot. For the template base, a first command took 115 ms in place of 136, and with 20 at once
	// the median fell from 802 ms to 620, and from 669 to 547 in a second pass. It is off because the clones repeat each other's
	// random numbers. Turn it on for a guest that boots slowly and seeds no generator as it does. See journal/base.md.
	flags.BoolVar(&spec.Warm, "warm", false,
		"start actors as clones of the booted memory. They then share any keys that the program made as it started")
	flags.Var((*size)(&spec.Memory), "memory", "ceiling on an actor's memory; 2GiB with --base")
	flags.Var((*size)(&spec.Disk), "disk", "ceiling on an actor's files; 16GiB with --base")
	flags.Float64Var(&spec.CPUs, "cpus", 0, "ceiling on an actor's processors (default: the cluster's)")
	flags.IntVar(&spec.Processes, "processes", 0, "ceiling on an actor's processes and threads (default: the cluster's)")
	flags.DurationVar(&spec.MaxBusy, "max-busy", 0, "how long one request, stream or hold may last (default 1h)")
	flags.DurationVar(&spec.CheckpointEvery, "checkpoint-every", 0, "how long acknowledged work may go unsaved (default: the cluster's)")
	flags.BoolVar(&spec.IgnoreSync, "ignore-sync", false,
		"answer at once although the guest has called fsync. A crash can then undo what a database has confirmed")
	flags.BoolVar(&spec.ExactTimers, "exact-timers", false, "never batch the timers of an E2B sandbox that only polls")
}

// provenanceOf keeps the end of a source that is too long to store.
func provenanceOf(source, digest string) actor.Provenance {
	return actor.Provenance{Source: strings.ToValidUTF8(source[max(0, len(source)-256):], ""), Digest: digest}
}

// exposedPort returns where an image's own command serves HTTP. spec has the default port, and the variables of --env.
func exposedPort(ports []int, spec actor.Spec) (int, error) {
	// Many servers take their port from a variable, which the user may have set to the default.
	setsDefault := func(pair string) bool { return strings.HasSuffix(pair, fmt.Sprint("PORT=", spec.Port)) }
	switch {
	case len(ports) == 0 || slices.Contains(ports, spec.Port) || slices.ContainsFunc(spec.Env, setsDefault):
		return spec.Port, nil
	case len(ports) == 1:
		return ports[0], nil
	case slices.Contains(ports, 80):
		return 80, nil
	}
	return 0, fmt.Errorf("the image exposes the ports %v: say with --port which of them serves HTTP", ports)
}

// upload sends a template's files, and shows its progress. If the files cannot be read, it returns that error, and not the broken
// connection that follows from it.
func upload(cmd *cobra.Command, c *client.Client, name string, req client.TemplateRequest, files io.Reader) (client.Template, error) {
	sent := newMeter()
	readFailed := make(chan error, 1)
	progress(cmd).Say("Importing %v from %s", sent, req.Source)
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		_, err := io.Copy(w, io.TeeReader(files, sent))
		if err == nil {
			progress(cmd).Say("Saving the files, and booting them once")
		} else if !errors.Is(err, io.ErrClosedPipe) {
			readFailed <- err
		}
		w.CloseWithError(err)
	}()
	t, err := c.PutTemplate(cmd.Context(), name, req, r)
	if err != nil && len(readFailed) > 0 {
		err = <-readFailed
	}
	return t, err
}

// agentProgram returns the path of the guest agent, which is beside this program.
func agentProgram() (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	return base.AgentProgram(filepath.Dir(program))
}

// addAgent takes the agent, and the ready template's files if they are asked for, from beside this program.
func addAgent(src *rootfs.Source, fromBase bool) error {
	agent, err := agentProgram()
	src.Copies = append(src.Copies, agent+":"+protocol.Program)
	if err != nil || !fromBase {
		return err
	}
	if src.Path != "" || src.Image != "" {
		return errors.New("give only one of --rootfs, --image and --base")
	}
	src.Path, err = base.Files(filepath.Dir(agent))
	return err
}

// checkSpecFlags finds the mistakes that can be found before a long upload or build.
func checkSpecFlags(spec actor.Spec, flags *pflag.FlagSet) error {
	switch {
	case flags.Changed("port") && (spec.Port < 1 || spec.Port > 65535):
		return errors.New("--port must be from 1 to 65535")
	case spec.CPUs < 0 || spec.Processes < 0 || spec.MaxBusy < 0:
		return errors.New("--cpus, --processes and --max-busy must be above zero")
	case spec.Workdir != "" && !path.IsAbs(spec.Workdir):
		return errors.New("--workdir must be an absolute path in the guest")
	}
	for _, pair := range spec.Env {
		if strings.Index(pair, "=") < 1 {
			return fmt.Errorf("--env %q: write KEY=VALUE", pair)
		}
	}
	return checkAllowEgress(spec.AllowEgress)
}
