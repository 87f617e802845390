package main

import (
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/admin/console"
)

func TestOnlyACommandThatDidNotStartIsNotFound(t *testing.T) {
	for _, started := range []*agent.Process{nil, {}} {
		err := exitErrorFor(&agent.Client{}, console.Outcome{Process: started}, &agent.Error{Code: "not_found"})
		if exit, _ := errors.AsType[exitError](err); (exit.status == statusNotFound) != (started == nil) {
			t.Errorf("the status is %d, and whether the command had started is %v", exit.status, started != nil)
		}
	}
}
