//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/console"
	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/builder/dockerfile"
	"github.com/torpor-dev/torpor/internal/template/base"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

func init() {
	register("template", templateBuildCommand, templateCacheCommand)
}

func templateBuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "build NAME [-f DOCKERFILE] CONTEXT [flags] [-- COMMAND...]",
		Short: "Build a template with the guest agent from a Dockerfile. An earlier build's actors keep theirs",
		Args: func(cmd *cobra.Command, args []string) error {
			if beforeDash := cmd.ArgsLenAtDash(); beforeDash != 2 && (beforeDash != -1 || len(args) != 2) {
				return usageError("give a name, and the folder to build from\nUsage: %s", cmd.UseLine())
			}
			return builder.CheckName(args[0])
		},
	}
	cmd.Example = "  torpor template build app . --allow-egress api.github.com"
	var options dockerfile.Options
	var spec actor.Spec
	b := builder.Builder{CacheSize: builder.DefaultCacheSize}
	flags := cmd.Flags()
	flags.StringVarP(&options.File, "file", "f", "", "the `DOCKERFILE` (default: CONTEXT/Dockerfile)")
	flags.StringVar(&options.Target, "target", "", "the `stage` to build (default: the last)")
	buildArgs := flags.StringArray("build-arg", nil, "set an ARG, as `KEY=VALUE`, or as KEY for its value here; may be repeated")
	secrets := flags.StringArray("secret", nil, "give RUN --mount=type=secret a value, as `id=ID,src=FILE` or id=ID,env=KEY; may be repeated")
	flags.StringSliceVar(&b.Egress, "build-egress", []string{"*"}, "the `hosts` that steps may reach, besides those of --allow-egress")
	// --no-cache has a build fetch newer packages. It is off because a cached step costs milliseconds. Turn it on for a
	// regular refresh. See journal/template-builds.md.
	flags.BoolVar(&b.NoCache, "no-cache", false, "run every step again")
	flags.Var((*size)(&b.CacheSize), "cache-size", "what the cluster's build cache is trimmed to, after this build")
	specFlags(flags, &spec)
	flags.Lookup("port").Usage = "where COMMAND, or the Dockerfile's CMD, serves HTTP (default: the port that it exposes)"
	flags.Lookup("memory").Usage = "ceiling on an actor's memory, and a step's (default: 1GiB, or that of the template in FROM)"
	flags.Lookup("disk").Usage = "ceiling on an actor's files (default: 4GiB, or that of the template in FROM)"
	flags.Lookup("memory").DefValue, flags.Lookup("disk").DefValue = "0", "0" // The help then shows no other default.

	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		name := args[0]
		err := cmp.Or(checkSpecFlags(spec, flags), checkAllowEgress(b.Egress))
		if err == nil {
			b.Agent, err = agentProgram()
		}
		if err == nil {
			options.Args, err = parseBuildArgs(*buildArgs)
		}
		if err == nil {
			options.Secrets, err = readBuildSecrets(*secrets)
		}
		if err != nil {
			return result{}, err
		}
		options.Context = args[1]
		options.File = cmp.Or(options.File, filepath.Join(options.Context, "Dockerfile"))
		options.Open = func(ctx context.Context, from string) (*builder.Stage, error) { return openStage(ctx, c, name, from) }
		progress(cmd).Say("Reading %s", options.File)
		plan, err := dockerfile.Read(cmd.Context(), options)
		if err != nil {
			return result{}, err
		}
		spec.Command = args[2:]
		if err := chooseCommand(&spec, &plan); err != nil {
			return result{}, err
		}
		log, flush := harmlessWriter(cmd.ErrOrStderr())
		defer flush()
		for _, note := range plan.Notes {
			fmt.Fprintln(log, "==>", note)
		}
		b.API, b.Log = c, log
		t, err := b.Build(cmd.Context(), name, plan.Stage, client.TemplateRequest{Spec: spec, Provenance: provenanceOf(options.File, "")})
		return says(t, "Built template %s", name), err
	})
}

func parseBuildArgs(pairs []string) (map[string]string, error) {
	args := map[string]string{}
	for _, pair := range pairs {
		key, value, isSet := strings.Cut(pair, "=")
		if !isSet {
			value, isSet = os.LookupEnv(key)
		}
		if key == "" {
			return nil, fmt.Errorf("--build-arg %q: write KEY=VALUE", pair)
		}
		if isSet {
			args[key] = value
		}
	}
	return args, nil
}

// readBuildSecrets takes the forms of `docker build`. An id by itself names a variable.
func readBuildSecrets(flags []string) (map[string][]byte, error) {
	secrets := map[string][]byte{}
	for _, flag := range flags {
		fields := map[string]string{}
		for field := range strings.SplitSeq(flag, ",") {
			key, value, _ := strings.Cut(field, "=")
			if !slices.Contains([]string{"id", "src", "source", "env", "type"}, key) {
				return nil, fmt.Errorf("--secret has no field %.20q: write id=ID,src=FILE or id=ID,env=KEY", key)
			}
			fields[key] = value
		}
		id, source := fields["id"], cmp.Or(fields["src"], fields["source"])
		var err error
		if id == "" {
			err = errors.New("it needs an id")
		} else if source != "" && fields["type"] != "env" {
			secrets[id], err = os.ReadFile(source)
		} else if value, isSet := os.LookupEnv(cmp.Or(fields["env"], source, id)); isSet {
			secrets[id] = []byte(value)
		} else {
			err = errors.New("its variable is not set")
		}
		if err != nil {
			return nil, fmt.Errorf("--secret %s: %w", flag, err)
		}
	}
	return secrets, nil
}

// hidesImage reports whether a plain name in FROM means t, in a build of the template building. Otherwise t needs template://NAME.
//
// Any token could have called a snapshot "node", and a tenant its private template "buildpack-deps".
// The template that is being built would grow with each build.
func hidesImage(t client.Template, building string) bool {
	isTrusted := t.Shared || t.Tenant == "" || slices.Contains(actor.PossibleTenants(actor.ID(building)), t.Tenant)
	return isTrusted && !t.Snapshot && t.Name != building
}

// openStage returns the files that a Dockerfile names, for a build of the template building.
func openStage(ctx context.Context, c *client.Client, building, from string) (*builder.Stage, error) {
	if name, ok := strings.CutPrefix(from, "template://"); ok || from == base.Name {
		return builder.FromTemplate(ctx, c, name)
	}
	if actor.CheckName("", from) == nil {
		t, err := c.Template(ctx, from)
		if err == nil && hidesImage(t, building) {
			return builder.FromTemplate(ctx, c, from)
		}
		if err != nil && client.Code(err) != client.NotFound {
			return nil, err
		}
	}
	return builder.FromImage(ctx, rootfs.Source{Image: from})
}

// chooseCommand gives spec the Dockerfile's command, if it has none, and that is a server. A command with no port is often a shell,
// which would end at once and take the guest agent with it.
func chooseCommand(spec *actor.Spec, plan *dockerfile.Plan) (err error) {
	switch {
	case len(spec.Command) > 0 || len(plan.Command) == 0:
	case spec.Port == 0 && len(plan.Ports) == 0:
		plan.Notes = append(plan.Notes, "CMD and ENTRYPOINT are not run, since neither EXPOSE nor --port says where they serve")
	default:
		spec.Command = plan.Command
	}
	if len(spec.Command) > 0 && spec.Port == 0 {
		spec.Port, err = exposedPort(plan.Ports, actor.Spec{Port: actor.DefaultPort, Env: spec.Env})
	}
	return err
}

// harmlessWriter returns a writer for what a guest prints. Call flush at the end.
func harmlessWriter(to io.Writer) (_ io.Writer, flush func()) {
	r, w := io.Pipe()
	copied := make(chan struct{})
	go func() {
		defer close(copied)
		r.CloseWithError(console.CopyHarmless(to, r))
	}()
	return w, func() {
		w.Close()
		<-copied
	}
}

func templateCacheCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cache [--clear]", Short: "List the steps that builds have cached, or delete them", Args: takes(0)}
	// --clear frees the storage that only the cache keeps. It is off because the next builds then run every step. Turn it on to
	// make room. It has no gain to measure. See journal/template-builds.md.
	clearIt := cmd.Flags().Bool("clear", false, "delete them. Templates lose nothing, and a build that is running may fail")
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		if *clearIt {
			deleted, left, err := builder.ClearCache(cmd.Context(), c)
			counts := map[string]int{"deleted": deleted, "in_use": left}
			return says(counts, "Deleted %d cached steps, and left %d that are in use", deleted, left), err
		}
		cache, err := c.BuildCache(cmd.Context())
		builder.SortByUse(cache.Steps)
		return result{map[string]any{"steps": cache.Steps}, func(w io.Writer) {
			fmt.Fprintln(w, "LAST USED\tSIZE\tSTEP")
			for _, s := range cache.Steps {
				fmt.Fprintf(w, "%s\t%s\t%s\n", localTime(s.Used), humanize.IBytes(uint64(s.Bytes)), cmp.Or(s.Step, s.Name))
			}
		}}, err
	})
}
