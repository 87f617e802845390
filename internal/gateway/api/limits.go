package api

import (
	"cmp"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/router"
)

// limitsJSON is an actor's limits in a request, where any may be left out, or in an answer.
type limitsJSON struct {
	Memory      *int64    `json:"memory,omitempty"`
	Disk        *int64    `json:"disk,omitempty"`
	CPUs        *float64  `json:"cpus,omitempty"`
	AllowEgress *[]string `json:"allow_egress,omitempty"`

	EgressHeaders *[]actor.EgressHeader `json:"egress_headers,omitempty"`
}

// limitsShape shows a client the fields of limitsJSON.
const limitsShape = `some of {"memory": BYTES, "cpus": N, "disk": BYTES, "allow_egress": ["HOST", ...], ` +
	`"egress_headers": [{"host": "HOST", "name": "NAME", "value": "${secrets.NAME}"}, ...]}`

func describeLimits(l actor.Limits) limitsJSON {
	return limitsJSON{
		Memory:        &l.Memory,
		Disk:          &l.Disk,
		CPUs:          &l.CPUs,
		AllowEgress:   new(append([]string{}, l.AllowEgress...)),
		EgressHeaders: new(actor.Redacted(l.EgressHeaders)),
	}
}

// requestedLimits returns the limits that a request sets, if they can work.
func (s *server) requestedLimits(r *http.Request, j limitsJSON) (l actor.Limits, err error) {
	if j.Memory != nil && *j.Memory == 0 || j.Disk != nil && *j.Disk == 0 || j.CPUs != nil && *j.CPUs == 0 {
		return l, actor.Errorf(actor.BadRequest, "a limit must be above zero: leave out those that are to stay as they are")
	}
	if j.Memory != nil {
		l.Memory = *j.Memory
	}
	if j.Disk != nil {
		l.Disk = *j.Disk
	}
	if j.CPUs != nil {
		l.CPUs = *j.CPUs
	}
	if j.AllowEgress != nil {
		l.AllowEgress = *j.AllowEgress
		l.SetsEgress = true
	}
	if j.EgressHeaders != nil {
		if l.EgressHeaders, err = vault.Accept(grantOf(r), *j.EgressHeaders, s.lives(r)); err != nil {
			return l, err
		}
		l.SetsHeaders = true
	}
	err = s.CheckLimits(l)
	if err == nil && len(l.AllowEgress)+len(l.EgressHeaders) > 0 { // These lists can make a record a thousand times larger.
		err = s.Registry.CheckRoom()
	}
	l.Disk -= l.Disk % actor.PageSize // A template's disk is rounded in the same way.
	return l, err
}

// limitChange describes a change to an actor of t. Only an admin's token may raise a limit.
func limitChange(r *http.Request, t actor.Template, to actor.Limits) actor.LimitChange {
	g := grantOf(r)
	return actor.LimitChange{To: to, Template: t.Limits(), OnlyLower: !g.Admin(), Owner: vault.OwnerOf(g)}
}

// patchActor changes an actor's own limits.
func (s *server) patchActor(w http.ResponseWriter, r *http.Request) error {
	req, err := parse(r, peer.Limit, r.PathValue("id"))
	if err != nil {
		return err
	}
	var body limitsJSON
	if err := decodeJSON(r, &body, limitsShape); err != nil {
		return err
	}
	if body == (limitsJSON{}) {
		return actor.Errorf(actor.BadRequest, "the body sets no limit: send %s", limitsShape)
	}
	to, err := s.requestedLimits(r, body)
	if err != nil {
		return err
	}
	err = s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) error {
		rec, err := s.record(r)
		if err != nil {
			return err
		}
		t, err := s.Registry.TemplateOf(r.Context(), rec)
		req.UID = cmp.Or(req.UID, rec.UID)
		req.Limits = limitChange(r, t, to)
		return err
	})(w, r)
	if err != nil {
		return err
	}
	var diskPending bool
	err = s.Router.Do(r.Context(), req, func(e peer.Event) error {
		diskPending = e.Header.Get(peer.HeaderDiskPending) != ""
		return nil
	})
	if err != nil {
		return err
	}
	if to.Disk > 0 && diskPending {
		// A disk grows only at the next wake, so the actor is put to sleep.
		pause := &router.Request{ID: req.ID, UID: req.UID, Kind: peer.Pause, Arrived: req.Arrived, Wait: req.Wait}
		pause.Series = req.Series
		if err := s.Router.Do(r.Context(), pause, func(peer.Event) error { return nil }); err != nil {
			return actor.Errorf(actor.Unconfirmed, "the limits are set, but the disk grows only after a sleep (%v): pause the actor", err)
		}
	}
	return s.withRegistryTimeout(func(w http.ResponseWriter, r *http.Request) error {
		if err := s.Registry.AwaitRecorded(r.Context(), 0); err != nil {
			return err
		}
		return s.getActor(w, r)
	})(w, r)
}
