package builder

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/template/base"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// Builder builds templates in one cluster.
type Builder struct {
	// API must retry, and have an admin's token or a tenant's.
	API *client.Client
	// Agent is the path of the guest agent's program.
	Agent string
	// Egress lists what the steps may reach besides the template's own hosts.
	Egress []string
	// NoCache runs every step again. It is off because a cached step costs milliseconds. Turn it on to have newer packages
	// than a cached step has fetched. See journal/template-builds.md.
	NoCache bool
	// CacheSize bounds the build cache, in bytes. Zero means DefaultCacheSize.
	CacheSize int64
	// Log gets a line for each step, and all that the steps print.
	Log io.Writer

	// ceiling is that of the tenant who builds. It is zero for an admin.
	ceiling actor.Ceiling

	// prefix begins the names in the build cache of the API's token. prepare sets it.
	prefix string
}

// build is one run of Build.
type build struct {
	*Builder
	// spec has the limits of the template, which are also those of the steps.
	spec  client.Spec
	agent []byte
	built map[*Stage]client.CachedStep
	// filledCaches has the names of the cache mounts that this build has left files in.
	filledCaches map[string]bool
	// worker is the one actor that the build has, or nil. With only one at a time, a build fits in a cluster of one worker.
	worker *worker
	// isRepeat is set once the build has begun again. It then replaces no more steps, or two builds could keep restarting each other.
	isRepeat bool

	mu sync.Mutex
	// used lists the cached steps that the build has found or made.
	used []client.CachedStep
}

// Build makes a template of a stage's files, and moves the name to it.
//
// The template has the guest agent. req.Command, if there is one, runs beside that, and req.Env and req.Workdir override the stage's.
// If the stage begins with a template, a memory or a disk that is zero is that template's.
func (builder *Builder) Build(ctx context.Context, name string, stage *Stage, req client.TemplateRequest) (t client.Template, err error) {
	if err := CheckName(name); err != nil {
		return t, err
	}
	if from := stage.first().Template; from != nil {
		req.Memory = cmp.Or(req.Memory, from.Memory)
		req.Disk = cmp.Or(req.Disk, from.Disk)
		if req.Disk < from.Disk {
			return t, fmt.Errorf("the template %s has a disk of %d MiB, and a disk can only grow: give a larger --disk", from.Name, from.Disk>>20)
		}
	}
	b := &build{Builder: new(*builder), built: map[*Stage]client.CachedStep{}, filledCaches: map[string]bool{}}
	if b.agent, err = b.prepare(ctx); err != nil {
		return t, err
	}
	req.Memory = cmp.Or(req.Memory, atMost(actor.DefaultMemory, b.ceiling.Memory))
	req.Disk = cmp.Or(req.Disk, atMost(actor.DefaultDisk, b.ceiling.Disk))
	b.spec = req.Spec
	stopKeeping := b.keepUsed(ctx)
	t, err = b.publish(ctx, name, stage, req)
	for tries := 1; errors.Is(err, errStepGone) && tries < mostTries; tries++ {
		fmt.Fprintln(b.Log, "==> An earlier step has been replaced or deleted in the build cache, so the build begins again")
		b.isRepeat = true
		clear(b.built)
		t, err = b.publish(ctx, name, stage, req)
	}
	stopKeeping()
	b.tidy(ctx)
	return t, err
}

// CheckName refuses a name that a build cannot have.
func CheckName(name string) error {
	if actor.IsBuilders(name) {
		return actor.Errorf(actor.BadRequest, "names that begin with %s are the build cache's: use another", actor.BuilderPrefix)
	}
	return actor.CheckName("template name", name)
}

func (b *build) publish(ctx context.Context, name string, stage *Stage, req client.TemplateRequest) (client.Template, error) {
	last, err := b.stage(ctx, stage)
	if err != nil {
		return client.Template{}, err
	}
	workdir := stage.Config.Workdir
	if user := stage.Config.User; user != "" {
		var result step.Result
		err := b.untilDone(func() (err error) {
			if err = b.moveWorker(ctx, last, false); err == nil {
				result, err = b.run(ctx, step.Op{User: user, Expand: workdir}, nil)
			}
			return err
		})
		if err != nil {
			return client.Template{}, fmt.Errorf("USER %s: %w", user, err)
		}
		req.User = result.User
		if from := stage.first().Template; from != nil && user == base.UserOf(from.Spec) {
			req.User = user // It is in numbers already, which do not say whether its group was named.
		} else if rootfs.NamesGroup(user) {
			req.User += protocol.OnlyGroup
		}
		workdir = result.Expanded
	}
	req.Env = MergeEnv(stage.Config.Env, req.Env)
	req.Workdir = cmp.Or(req.Workdir, workdir)
	if len(req.Command) == 0 {
		req.Port = cmp.Or(req.Port, protocol.Port)
	}
	req.Spec = base.UnderAgent(req.Spec)
	req.Digest = fmt.Sprintf("sha256:%x", hashOf(last.ID, req.Spec))
	req.From, req.FromID = last.Name, last.ID
	req.Replace = true
	fmt.Fprintf(b.Log, "==> Saving the template %s, and booting it once\n", name)
	t, err := b.API.PutTemplate(ctx, name, req, http.NoBody)
	if client.Code(err) == client.NotFound {
		err = cmp.Or(b.checkCached(ctx, last), err)
	}
	return t, err
}

var errStepGone = errors.New("a step was replaced or deleted in the build cache while this build used it: build again")

// checkCached returns errStepGone unless a cached step still has its name. Another run of that step may have made other files.
func (b *build) checkCached(ctx context.Context, s client.CachedStep) error {
	found, err := b.findStep(ctx, s.Name)
	if err == nil && (len(found) == 0 || found[0].ID != s.ID) {
		return errStepGone
	}
	return err
}

// stage returns the cached step that has a stage's files, and first runs whatever is not cached.
func (b *build) stage(ctx context.Context, s *Stage) (at client.CachedStep, err error) {
	if at, done := b.built[s]; done {
		return at, nil
	}
	for _, st := range s.Steps {
		for _, input := range st.inputs() {
			if input.From == nil {
				continue
			}
			if _, err := b.stage(ctx, input.From); err != nil {
				return at, err
			}
		}
	}
	if s.Parent != nil {
		at, err = b.stage(ctx, s.Parent)
	} else if at, err = b.importFiles(ctx, s); err != nil {
		err = fmt.Errorf("%s: %w", s.Label, err)
	}
	if err != nil {
		return at, err
	}
	for _, st := range s.Steps {
		if at, err = b.step(ctx, at, st); err != nil {
			return at, &StepError{st, err}
		}
	}
	b.built[s] = at
	return at, nil
}

// mostTries bounds the runs of one step that crashes cut short, and those of a build that loses a cached step. It is a judgement.
const mostTries = 3

// step returns the cached step that follows from running st on the files of at.
func (b *build) step(ctx context.Context, at client.CachedStep, st *Step) (client.CachedStep, error) {
	key := []any{at.ID, st.Op, st.Offline}
	for _, input := range st.inputs() {
		key = append(key, input.Files, b.built[input.From].ID, input.Selection)
	}
	name := b.cacheName(key...)
	mustRun := (b.NoCache || st.Force) && !b.hasUsed(name)
	if mustRun && b.isRepeat {
		name = b.cacheName(rand.Text())
	} else if mustRun {
		switch err := b.API.DeleteTemplate(ctx, name); client.Code(err) {
		case client.Conflict: // Another build is at this step, so this one's result gets a name that nobody looks for.
			name = b.cacheName(rand.Text())
		case client.NotFound:
		default:
			if err != nil {
				return at, err
			}
		}
	}
	return b.cached(ctx, name, st.Label, func() (bytes int64, _ error) {
		err := b.untilDone(func() (err error) {
			bytes, err = b.runAndSave(ctx, at, st, name)
			return err
		})
		return bytes, err
	})
}

// untilDone does work again if a crash has undone it.
func (b *build) untilDone(work func() error) error {
	for tries := 1; ; tries++ {
		if err := work(); !wasUndone(err) || tries == mostTries {
			return err
		}
		fmt.Fprintln(b.Log, "==> The step's sandbox was lost, so the step begins again")
	}
}

// cached returns the cached step of a name. If there is none, it calls create, which returns the size of what it has made.
func (b *build) cached(ctx context.Context, name, label string, create func() (bytes int64, _ error)) (client.CachedStep, error) {
	found, err := b.findStep(ctx, name)
	if err != nil {
		return client.CachedStep{}, err
	}
	if len(found) > 0 {
		fmt.Fprintf(b.Log, "==> %s (cached)\n", label)
	} else {
		fmt.Fprintf(b.Log, "==> %s\n", label)
		began := time.Now()
		bytes, failure := create()
		if failure != nil && client.Code(failure) != client.Conflict { // A conflict may mean that another build was first.
			return client.CachedStep{}, failure
		}
		found, err = b.API.UseCachedSteps(ctx, client.CachedStep{Name: name, Step: fmt.Sprintf("%.120s", label), Bytes: bytes})
		if err == nil && len(found) == 0 {
			err = cmp.Or(failure, errStepGone)
		}
		if err != nil {
			return client.CachedStep{}, err
		}
		fmt.Fprintf(b.Log, "==> done in %v\n", time.Since(began).Round(10*time.Millisecond))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used = append(b.used, found[0])
	return found[0], nil
}

// findStep returns the cached step of a name, if there is one, and notes its use.
func (builder *Builder) findStep(ctx context.Context, name string) ([]client.CachedStep, error) {
	return builder.API.UseCachedSteps(ctx, client.CachedStep{Name: name})
}

func (b *build) usedSteps() []client.CachedStep {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.used)
}

func (b *build) hasUsed(name string) bool { return hasStep(b.usedSteps(), name) }

func hasStep(steps []client.CachedStep, name string) bool {
	return slices.ContainsFunc(steps, func(s client.CachedStep) bool { return s.Name == name })
}

func hashOf(parts ...any) [sha256.Size]byte {
	text, _ := json.Marshal(parts) // The parts are plain data.
	return sha256.Sum256(text)
}

func (b *Builder) cacheName(parts ...any) string {
	sum := hashOf(parts...)
	return withPrefix(b.prefix, fmt.Sprintf("%x", sum[:20]))
}

// withPrefix returns a name in a build cache. A tenant's prefix may leave room for only a part of the rest.
func withPrefix(prefix, rest string) string { return fmt.Sprintf("%.63s", prefix+rest) }

// prepare learns where the build cache is, and returns the guest agent's program.
func (b *Builder) prepare(ctx context.Context) (agent []byte, err error) {
	if b.prefix, err = b.API.BuildCachePrefix(ctx); err != nil {
		return nil, err
	}
	if name, isTenants := strings.CutSuffix(b.prefix, "-"+actor.BuilderPrefix); isTenants {
		tenant, err := b.API.Tenant(ctx, name)
		if err != nil {
			return nil, err
		}
		b.ceiling = tenant.Ceiling
		if i := slices.Index(b.Egress, "*"); i >= 0 && !slices.Contains(b.ceiling.AllowEgress, "*") {
			b.Egress = slices.Concat(b.Egress[:i], b.ceiling.AllowEgress, b.Egress[i+1:])
		}
	}
	return os.ReadFile(b.Agent)
}

// atMost lowers a default to a tenant's limit, which is zero for none.
func atMost[T int64 | float64](usual, limit T) T { return min(usual, cmp.Or(limit, usual)) }
