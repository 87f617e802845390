package bench

import (
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

func TestTheReportGivesEachKindsShareOfDurableAnswers(t *testing.T) {
	t.Parallel()
	actors := []*benchActor{{id: "a", project: &project{kind: "cpp"}}}
	samples := []Sample{
		{Actor: "a", Group: workspace.Git, Durable: true},
		{Actor: "a", Group: workspace.Git},
		{Actor: "a", Group: workspace.Echo},
		{Actor: "a", Group: workspace.Build},
		{Actor: "a", Group: workspace.Build, Error: "it was never served"},
	}
	r := Report{Tools: toolTimes(actors, []Phase{{Samples: samples}})}
	rows := r.durableTable().Rows[1:]
	if want := []string{"cpp", "4", "1", "25%", "git 1 of 2"}; len(rows) != 1 || !slices.Equal(rows[0], want) {
		t.Errorf("the rows are %q, want only %q", rows, want)
	}
}
