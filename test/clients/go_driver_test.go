package clients

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
)

// goClient takes steps with the Go client, in which a session, forks and the guest agent are three things.
type goClient struct {
	ctx      context.Context
	api      *client.Client
	sessions map[string]*client.Session
	answers  []*client.Response
	rollback *client.RollbackError
}

func goDriver(t testing.TB) driver {
	g := &goClient{ctx: t.Context()}
	return func(s step) outcome {
		out, err := g.perform(s)
		if err != nil {
			return g.failure(err)
		}
		return out
	}
}

func (g *goClient) failure(err error) outcome {
	out := outcome{Error: "input", Code: client.Code(err), Detail: err.Error()}
	g.rollback, _ = errors.AsType[*client.RollbackError](err)
	if g.rollback != nil {
		out.Error = "rollback"
		for _, answer := range g.answers {
			out.Undid = append(out.Undid, g.rollback.Undid(answer))
		}
	} else if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.PutBack {
		out.Error = "put back"
	} else if errors.Is(err, agent.ErrRolledBack) || out.Code == client.StateLost {
		out.Error = "rollback"
	} else if ok {
		out.Error, out.Key = "refusal", refusal.Key
	} else if refusal, ok := errors.AsType[*agent.Error](err); ok {
		out.Error, out.Code = "agent", string(refusal.Code)
	}
	return out
}

func (g *goClient) perform(s step) (out outcome, err error) {
	ctx := g.ctx
	if s.Op == "connect" {
		*g = goClient{ctx: ctx, api: client.New(s.URLs[0], s.Text).Retrying(s.URLs[1:]...), sessions: map[string]*client.Session{}}
		g.api.KeepTrying = func(_ error, _ int, spent time.Duration) bool { return spent.Seconds() < s.Seconds }
		return out, nil
	}
	if g.sessions[s.ID] == nil || s.Op == "new session" || s.Op == "create" {
		g.sessions[s.ID] = g.api.Session(s.ID)
	}
	switch s.Op {
	case "new session":
	case "create":
		err = g.api.CreateActor(ctx, s.ID, s.Name)
	case "call":
		return g.call(s)
	case "accept":
		if g.rollback != nil {
			g.sessions[s.ID].Accept(g.rollback)
		} else { // The client has told of the rollback, and no session has.
			delete(g.sessions, s.ID)
		}
	case "accept put back":
		g.api.AcceptPutBack()
	case "pause":
		_, err = g.sessions[s.ID].Pause(ctx)
	case "fork":
		_, err = g.api.Fork(ctx, s.ID, s.Name)
	case "snapshot":
		_, err = g.api.Snapshot(ctx, s.ID, s.Name)
	case "rewind":
		_, err = g.api.Rewind(ctx, s.ID, s.Name)
		delete(g.sessions, s.ID)
	case "reboot":
		_, err = g.api.Reboot(ctx, s.ID)
		delete(g.sessions, s.ID)
	case "rebase":
		_, err = g.api.Rebase(ctx, s.ID, s.Name, s.Text)
		delete(g.sessions, s.ID)
	case "delete", "delete by id":
		err = g.api.DeleteActor(ctx, s.ID)
	case "delete snapshot":
		err = g.api.DeleteTemplate(ctx, s.Name)
	case "cancel timer":
		err = g.api.CancelTimer(ctx, s.ID, s.Name)
	case "timers":
		timers, err := g.api.Timers(ctx, s.ID)
		return outcome{Text: joined(timers, func(t client.Timer) string { return t.Name })}, err
	default:
		return g.inGuest(s)
	}
	return out, err
}

func (g *goClient) call(s step) (outcome, error) {
	header := http.Header{}
	if s.Key != "" {
		header.Set("Idempotency-Key", s.Key)
	}
	if s.Durable {
		header.Set("Torpor-Durable", "true")
	}
	answer, err := g.sessions[s.ID].Call(g.ctx, http.MethodPost, s.Name, header, []byte(s.Text))
	if err != nil {
		return outcome{}, err
	}
	g.answers = append(g.answers, answer)
	return outcome{Status: answer.Status, Text: string(answer.Body), Replayed: answer.Header.Get("Torpor-Replayed") != ""}, nil
}

func (g *goClient) inGuest(s step) (out outcome, err error) {
	ctx := g.ctx
	guest, err := agent.New(g.api, s.ID).UntilRollback(ctx)
	if err != nil {
		return out, err
	}
	var file io.Reader
	if s.Op == "run until" {
		running, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			poll.Until(func() bool {
				_, err := os.Stat(s.File)
				return err == nil
			})
		}()
		_, err = guest.Run(running, agent.Config{Cmd: "sh", Args: []string{"-c", s.Text}}, nil, io.Discard, io.Discard)
		if running.Err() != nil {
			err = nil
		}
		return out, err
	}
	if s.File != "" {
		opened, err := os.Open(s.File)
		if err != nil {
			return out, err
		}
		defer opened.Close()
		file = opened
	}
	config := agent.Config{Cmd: "sh", Args: []string{"-c", s.Text}, Cwd: s.Name, Envs: s.Env}
	timeout := time.Duration(s.Seconds * float64(time.Second))
	var stdout, stderr bytes.Buffer
	var p *agent.Process
	var end agent.End
	switch {
	case s.Op == "save":
		return out, guest.Save(ctx)
	case s.Op == "remove":
		return out, guest.Remove(ctx, s.Name)
	case s.Op == "write":
		return out, guest.WriteFile(ctx, s.Name, file)
	case s.Op == "list":
		entries, err := guest.List(ctx, s.Name, 1)
		return outcome{Text: joined(entries, func(e agent.Entry) string {
			return fmt.Sprintf("%s:%s:%d", e.Name, strings.ToLower(strings.TrimPrefix(e.Type, "FILE_TYPE_")), e.Size)
		})}, err
	case s.Op == "read":
		err = guest.ReadFile(ctx, s.Name, &stdout)
	case s.Op == "detach":
		if p, err = guest.Start(ctx, agent.Command{Config: config, Job: true, Timeout: timeout}); err != nil {
			return out, err
		}
		p.Detach()
		return outcome{PID: p.PID}, nil
	case s.Op == "feed":
		if p, err = guest.Start(ctx, agent.Command{Config: config, Stdin: true}); err == nil {
			_, err = p.Write([]byte("input"))
			p.Detach()
		}
		return out, err
	case s.Op == "attach":
		p, err = guest.Output(ctx, agent.Selector{PID: s.PID}, true)
	case s.Seconds != 0:
		p, err = guest.Start(ctx, agent.Command{Config: config, Timeout: timeout})
	default:
		end, err = guest.Run(ctx, config, file, &stdout, &stderr)
	}
	if p != nil {
		end, err = p.Wait(&stdout, &stderr)
	}
	if refusal, ok := errors.AsType[*agent.Error](err); ok && refusal.Code == "deadline_exceeded" || end.TimedOut {
		return outcome{TimedOut: true, Exit: -1}, nil
	}
	if end.Signal != 0 {
		end.ExitCode = 128 + end.Signal
	}
	text := string(stdout.Bytes()[:min(stdout.Len(), 1000)])
	return outcome{Exit: end.ExitCode, Text: text, Stderr: stderr.String(), Sum: sum(stdout.Bytes())}, err
}

func sum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func joined[T any](items []T, text func(T) string) string {
	var texts []string
	for _, item := range items {
		texts = append(texts, text(item))
	}
	return strings.Join(texts, " ")
}
