package templates

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

// waitingStep waits for endWait. It has no network, so it gets a new actor, whose template is the step before it.
const waitingStep = "RUN --network=none echo waiting; until rm /go 2>/dev/null; do sleep 0.1; done\n"

// endWait ends a waitingStep that follows a step with the project's name in its text.
func (p *project) endWait() {
	ctx, api := p.t.Context(), p.cluster.Client(0)
	cache, err := api.BuildCache(ctx)
	rig.Check(p.t, err)
	for _, step := range cache.Steps {
		if !strings.Contains(step.Step, p.name) {
			continue
		}
		workers, _, err := api.FindActors(ctx, client.Filter{Template: step.Name}, "", 1000)
		rig.Check(p.t, err)
		for _, w := range workers {
			// The end of the step may kill this command.
			_, _ = agent.New(api, w.ID).Run(ctx, agent.Config{Cmd: "touch", Args: []string{"/go"}}, nil, io.Discard, io.Discard)
		}
	}
}

// buildAround builds, and calls meanwhile when the build is first at a waitingStep.
func (p *project) buildAround(meanwhile func()) {
	cmd := p.command(rig.Program, p.buildArgs()...)
	out, err := cmd.StderrPipe()
	rig.Check(p.t, err)
	rig.Check(p.t, cmd.Start())
	var printed strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(out, &printed)); lines.Scan(); {
		if lines.Text() == "waiting" {
			meanwhile()
			meanwhile = func() {}
			p.endWait()
		}
	}
	if err := cmd.Wait(); err != nil {
		p.t.Fatalf("%v\n%s", err, &printed)
	}
}

func TestABuildMixesNoTwoRunsOfAStep(t *testing.T) {
	t.Parallel()
	p := newProject(t)
	p.write("Dockerfile", "FROM IMAGE AS keys\nRUN tee /public >/private </proc/sys/kernel/random/uuid # "+p.name+"\n"+
		"FROM IMAGE\nCOPY --from=keys /public /"+p.name+"/\n"+waitingStep+"COPY --from=keys /private /\n")
	other := *p
	other.name = rig.NewName("other")
	p.buildAround(func() { other.build("--no-cache", "--target", "keys") })
	b := p.newBox()
	rig.Equal(t, "the second file of a pair", b.sh("cat /private"), b.sh("cat /"+p.name+"/public"))
}
