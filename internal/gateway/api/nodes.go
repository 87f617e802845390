package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/router"
)

// nodeJSON describes a node. ActorsLeft is set only while it drains.
type nodeJSON struct {
	Name        string `json:"name"`
	Workers     int    `json:"workers"`
	FreeWorkers int    `json:"free_workers"`
	State       string `json:"state"`
	ActorsLeft  int    `json:"actors_left,omitempty"`
}

func describeNode(load router.NodeLoad) nodeJSON {
	n := nodeJSON{Name: load.Node.Node, Workers: load.Workers, State: load.State()}
	if load.Draining {
		n.ActorsLeft = load.Left
	} else if load.Reachable {
		n.FreeWorkers = load.Workers - len(load.Running)
	}
	return n
}

func (s *server) listNodes(w http.ResponseWriter, r *http.Request) error {
	nodes := []nodeJSON{}
	for _, load := range s.Router.Loads(r.Context(), func(actor.Holder) bool { return true }) {
		nodes = append(nodes, describeNode(load))
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"nodes": nodes})
}

func (s *server) getNode(w http.ResponseWriter, r *http.Request) error {
	load, err := s.Router.Load(r.Context(), r.PathValue("name"))
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, describeNode(load))
}

// drainNode begins a drain, or undoes one.
func (s *server) drainNode(w http.ResponseWriter, r *http.Request) error {
	text := cmp.Or(r.URL.Query().Get("streams"), "30s")
	force := cmp.Or(r.URL.Query().Get("force"), "false")
	streams, err := time.ParseDuration(text)
	if err != nil || streams < 0 {
		return actor.Errorf(actor.BadRequest, "streams must be a duration, such as 30s, not %.40q", text)
	}
	if force != "true" && force != "false" {
		return actor.Errorf(actor.BadRequest, "force must be true or false, not %.40q", force)
	}
	ctx, cancel := context.WithTimeout(r.Context(), defaultWait)
	defer cancel()
	d := peer.Drain{Undo: r.Method == http.MethodDelete, Streams: streams}
	name := r.PathValue("name")
	err = s.Router.Drain(ctx, name, d, force == "true")
	if actor.CodeOf(err) == actor.NotFound && !d.Undo {
		return s.drainMissingNode(ctx, w, name, force == "true", err)
	}
	if err != nil {
		return err
	}
	return s.getNode(w, r)
}

// drainMissingNode dismisses a node that is dead or stopped, and returns notFound for any other name.
// It takes force, because such a node cannot be told to stay drained if it returns.
func (s *server) drainMissingNode(ctx context.Context, w http.ResponseWriter, name string, force bool, notFound error) error {
	missing, err := s.Registry.Nodes().Missing(ctx)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(missing, func(m actor.Member) bool { return m.Name == name }) {
		return notFound
	}
	if !force {
		return actor.Errorf(actor.NotFound, "no live node is called %q: start it, or force the drain if it is gone for good", name)
	}
	if err := s.Registry.Nodes().Dismiss(ctx, name); err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, nodeJSON{Name: name, State: "dismissed"})
}

// listMembers lists every process of the cluster: nodes, registry members and store servers.
func (s *server) listMembers(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	if query.Has("machine") || query.Has("zone") {
		return s.askMayStop(w, r)
	}
	census, err := strconv.ParseBool(cmp.Or(query.Get("census"), "false"))
	if err != nil {
		return actor.Errorf(actor.BadRequest, "census must be true or false")
	}
	members, err := s.Members(r.Context())
	if err != nil {
		return err
	}
	missing, err := s.Registry.Nodes().Missing(r.Context())
	if err != nil {
		return err
	}
	unsettled := slices.ContainsFunc(members, func(m actor.Member) bool { return m.Problem != "" })
	format, err := s.Registry.Format(r.Context())
	if err != nil {
		return err
	}
	answer := map[string]any{"ready": !unsettled, "members": members, "missing": missing, "format": format}
	restored, err := s.Registry.Restored(r.Context())
	if err != nil {
		return err
	}
	if restored.Held {
		answer["unreleased"] = true
	}
	if census && !unsettled {
		if err := s.CheckCopies(r.Context()); err != nil {
			answer["ready"] = false
			answer["obstacles"] = []string{err.Error()}
		}
	}
	return httpx.Reply(w, http.StatusOK, answer)
}

// askMayStop is listMembers for a caller who means to stop one machine or zone.
func (s *server) askMayStop(w http.ResponseWriter, r *http.Request) error {
	machine, zone := r.URL.Query().Get("machine"), r.URL.Query().Get("zone")
	if (machine == "") == (zone == "") {
		return actor.Errorf(actor.BadRequest, "give the name of either a machine or a zone")
	}
	members, obstacles, err := s.MayStop(r.Context(), machine, zone)
	if err != nil {
		return err
	}
	obstacles = append([]string{}, obstacles...)
	return httpx.Reply(w, http.StatusOK, map[string]any{"ready": len(obstacles) == 0, "members": members, "obstacles": obstacles})
}

// probe serves /healthz, which says that this router is alive, and /readyz, which tells a load balancer whether to send requests here.
func (s *server) probe(w io.Writer, r *http.Request) error {
	if err := checkQuery(r, nil); err != nil {
		return err
	}
	if r.URL.Path == "/readyz" {
		if why := s.WhyNotReady(); why != "" {
			return actor.Errorf(actor.NotDelivered, "%s: use another", why)
		}
	}
	_, _ = io.WriteString(w, "ok\n")
	return nil
}

func (s *server) finishUpgrade(w http.ResponseWriter, r *http.Request) error {
	if err := s.FinishUpgrade(r.Context()); err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"format": actor.Format})
}
