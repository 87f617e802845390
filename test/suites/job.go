package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// patience is how long a request may wait to be delivered. It only ends a wake or a save that hangs.
const patience = "2m"

// prefetchTakes is about how long a job's prefetch takes. A wake comes at a random time within it.
const prefetchTakes = 200 * time.Millisecond

// result is what one run of a job came to.
type result struct {
	// Tests has the outcome of each test, such as "passed". The job as a whole counts as one, under its own name.
	Tests  map[string]string `json:"tests"`
	Output string            `json:"output"`
	Sleeps int               `json:"sleeps"`
	// Lost says why the actor did not see the job through: it crashed, or could not be saved or woken.
	Lost string `json:"lost,omitempty"`
}

// runner runs jobs on a cluster, each in a new actor.
type runner struct {
	client *client.Client
	nodes  []string     // nodes has the name of each node.
	actors atomic.Int64 // actors counts the actors, to give each a name.
}

func (r *runner) newActor(ctx context.Context) (id string, err error) {
	id = fmt.Sprint("job-", r.actors.Add(1))
	return id, r.client.CreateActor(ctx, id, template)
}

// listJobs asks a guest which jobs its root file system has.
func (r *runner) listJobs(ctx context.Context) (jobs []string, err error) {
	id, err := r.newActor(ctx)
	if err != nil {
		return nil, err
	}
	answer, err := r.request(ctx, http.MethodGet, id, "/http/jobs", "")
	if err != nil {
		return nil, err
	}
	return jobs, errors.Join(json.Unmarshal(answer.Body, &jobs), r.client.DeleteActor(ctx, id))
}

// resultPath names the file that keeps a job's result.
func resultPath(job string, sleeps bool) string {
	name := strings.ReplaceAll(job, "/", ".")
	if strings.HasPrefix(job, "shell/") {
		name = fmt.Sprintf("shell.%.4x", sha256.Sum256([]byte(job)))
	}
	if sleeps {
		return filepath.Join(*results, name+".asleep.json")
	}
	return filepath.Join(*results, name+".awake.json")
}

// runAwake runs a job with no sleeps, unless that result is already kept.
func (r *runner) runAwake(ctx context.Context, job string) (res result, err error) {
	text, err := os.ReadFile(resultPath(job, false))
	if err != nil {
		return r.runAndKeep(ctx, job, false)
	}
	return res, json.Unmarshal(text, &res)
}

// runAndKeep runs a job in a new actor, and writes down the result. The error is for a failure that is not the actor's.
func (r *runner) runAndKeep(ctx context.Context, job string, sleeps bool) (res result, err error) {
	id, err := r.newActor(ctx)
	if err != nil {
		return res, err
	}
	if err := r.follow(ctx, id, job, sleeps, &res); err != nil {
		res.Lost = fmt.Sprintf("actor %s: %v", id, err)
	}
	if err := r.client.DeleteActor(ctx, id); err != nil {
		return res, err
	}
	text, err := json.MarshalIndent(res, "", " ")
	if err != nil {
		return res, err
	}
	return res, os.WriteFile(resultPath(job, sleeps), text, 0o644)
}

// follow starts a job, and waits until its result has been read into res.
func (r *runner) follow(ctx context.Context, id, job string, sleeps bool, res *result) error {
	answer, err := r.request(ctx, http.MethodPost, id, "/http/start", job)
	if err != nil {
		return fmt.Errorf("start: %w", err)
	}
	// Many jobs end within a second, so the first sleep comes sooner, at a random time.
	for awake := rand.N(*every); res.Tests == nil; awake = *every {
		if err := wait.Sleep(ctx, awake); err != nil {
			return err
		}
		if sleeps {
			if err := r.putToSleep(ctx, id, answer.Header.Get("Torpor-Node")); err != nil {
				return fmt.Errorf("sleep %d: %w", res.Sleeps+1, err)
			}
			res.Sleeps++
		}
		if answer, err = r.request(ctx, http.MethodGet, id, "/http/result", ""); err != nil {
			return fmt.Errorf("ask for the result: %w", err)
		}
		if err := json.Unmarshal(answer.Body, res); err != nil {
			return err
		}
	}
	return nil
}

// putToSleep puts an actor to sleep, in the way that -park chooses. from is the node that runs it.
func (r *runner) putToSleep(ctx context.Context, id, from string) error {
	if !*park {
		return r.dropAndMove(ctx, id, from)
	}
	drop := "memory"
	if rand.N(4) == 0 {
		drop = "true"
	}
	if _, err := r.request(ctx, http.MethodPost, id, "/pause?drop="+drop, ""); err != nil {
		return fmt.Errorf("pause: %w", err)
	}
	if rand.N(2) == 0 {
		return nil
	}
	if _, err := r.request(ctx, http.MethodPost, id, "/prefetch", ""); err != nil {
		return fmt.Errorf("prefetch: %w", err)
	}
	return wait.Sleep(ctx, rand.N(prefetchTakes))
}

// dropAndMove drops an actor from every cache, and wakes it on a node other than from.
func (r *runner) dropAndMove(ctx context.Context, id, from string) error {
	if _, err := r.request(ctx, http.MethodPost, id, "/pause?drop=true", ""); err != nil {
		return fmt.Errorf("pause: %w", err)
	}
	to := from
	for to == from {
		to = r.nodes[rand.N(len(r.nodes))]
	}
	if _, err := r.request(ctx, http.MethodPost, id, "/resume?node="+to, ""); err != nil {
		return fmt.Errorf("resume on %s: %w", to, err)
	}
	return nil
}

// request calls a path under an actor's own. A rollback is an error, since it shows that the actor has crashed.
func (r *runner) request(ctx context.Context, method, id, path, body string) (*client.Response, error) {
	header := http.Header{"Torpor-Wait": {patience}}
	answer, err := r.client.Do(ctx, method, "/v1/actors/"+id+path, header, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if err := answer.Err(); err != nil {
		return nil, err
	}
	if answer.Number("Torpor-Rollbacks") > 0 {
		return nil, errors.New("the actor crashed, and was rolled back")
	}
	return answer, nil
}
