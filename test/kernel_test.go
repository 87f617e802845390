package test

import (
	"regexp"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

var kernelStories = guest{name: "kernel", script: testdata("kernel.py")}

// Each story is a function of testdata/kernel.py. third_party/gvisor/README.md says which story needs which patch.
func TestKernelStories(t *testing.T) {
	t.Parallel()
	script, err := kernelStories.script()
	rig.Check(t, err)
	for _, match := range regexp.MustCompile(`(?m)^def story_(\w+)`).FindAllStringSubmatch(string(script), -1) {
		name := match[1]
		t.Run(name+"/running_on", func(t *testing.T) {
			t.Parallel()
			one.get(t).actor(t, kernelStories).tell(name, func(*actor) {})
		})
		t.Run(name+"/restored", func(t *testing.T) {
			t.Parallel()
			one.get(t).actor(t, kernelStories).tell(name, func(a *actor) { a.pause(client.DropAll) })
		})
		t.Run(name+"/parked", func(t *testing.T) {
			t.Parallel()
			one.get(t).actor(t, kernelStories).tell(name, func(a *actor) { a.pause(client.DropMemory) })
		})
	}
}

// tell runs a story to its end. At each of the story's yields, it has a checkpoint made and then calls between.
func (a *actor) tell(story string, between func(*actor)) {
	a.t.Helper()
	for {
		answer := a.call("/"+story, "Torpor-Durable: true").ok()
		rig.Equal(a.t, "Torpor-Rollbacks", answer.rollbacks(), 0)
		switch string(answer.Body) {
		case "done":
			return
		case "sleep":
			between(a)
		default:
			a.t.Fatalf("%s", answer.Body)
		}
	}
}

func TestAForkHasItsSourcesNetworkNamespaces(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, kernelStories)
	rig.Equal(t, "the first step", string(a.call("/unshare_command").ok().Body), "sleep")
	a.fork().tell("unshare_command", func(*actor) {})
}
