package api

import (
	"cmp"
	"encoding/json/jsontext"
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
	Privileged  *bool     `json:"privileged,omitempty"`

	EgressHeaders *[]actor.EgressHeader `json:"egress_headers,omitempty"`
}

// limitsShape shows a client the fields of limitsJSON.
const limitsShape = `some of {"memory": BYTES, "cpus": N, "disk": BYTES, "privileged": BOOL, "allow_egress": ["HOST", ...], ` +
	`"egress_headers": [{"host": "HOST", "name": "NAME", "value": "${secrets.NAME}"}, ...]}`

func describeLimits(l actor.Limits) limitsJSON {
	j := limitsJSON{
		Memory:        &l.Memory,
		Disk:          &l.Disk,
		CPUs:          &l.CPUs,
		AllowEgress:   new(append([]string{}, l.AllowEgress...)),
		EgressHeaders: new(actor.Redacted(l.EgressHeaders)),
	}
	if l.Privileged {
		j.Privileged = &l.Privileged
	}
	return j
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
	if j.Privileged != nil {
		l.Privileged = *j.Privileged
		l.SetsPrivileged = true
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

// limitChange returns the change that a request asks for, without its Template.
// An admin's token may raise a limit, and a tenant's up to its ceiling.
func (s *server) limitChange(r *http.Request, j limitsJSON) (c actor.LimitChange, err error) {
	g := grantOf(r)
	c = actor.LimitChange{OnlyLower: !g.Admin(), Owner: vault.OwnerOf(g)}
	if c.To, err = s.requestedLimits(r, j); err != nil || c.To.IsZero() || !g.IsTenants() {
		return c, err
	}
	t, err := s.ownTenant(r)
	c.Ceiling = t.Ceiling
	return c, err
}

// patchActor changes an actor's own limits, its labels and its expiry.
func (s *server) patchActor(w http.ResponseWriter, r *http.Request) error {
	req, err := parse(r, peer.Limit, r.PathValue("id"))
	if err != nil {
		return err
	}
	const shape = limitsShape + ", or " + labellingShape
	var body struct {
		limitsJSON
		labellingJSON
	}
	text, err := readJSON(r, shape)
	if err != nil {
		return err
	}
	var fields map[string]jsontext.Value
	if err := cmp.Or(decodeStrictly(text, &body, shape), decodeStrictly(text, &fields, shape)); err != nil {
		return err
	}
	for name, value := range fields {
		if value.Kind() == 'n' { // Its sender may mean that the field is to go, as a label would, or that it is to stay.
			return actor.Errorf(actor.BadRequest, `the field %q is null: leave out what is to stay, and end an expiry with "ttl": %q`, name, never)
		}
	}
	setsLimits := body.limitsJSON != limitsJSON{}
	if !setsLimits && body.isZero() {
		return actor.Errorf(actor.BadRequest, "the body sets nothing: send %s", shape)
	}
	relabel, _ := body.change()
	asked, err := body.ofNewActor()
	if err != nil {
		return err
	}
	if req.Limits, err = s.limitChange(r, body.limitsJSON); err != nil {
		return err
	}
	var rec actor.Record
	err = s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) error {
		if rec, err = s.record(r); err != nil {
			return err
		}
		if err := s.checkPrivileged(r, rec.ID, req.Limits.To); err != nil {
			return err
		}
		t, err := s.Registry.Templates().Of(r.Context(), rec)
		req.UID = rec.UID
		req.Limits.Template = t.Limits()
		if err == nil && body.setsExpiry() {
			err = s.Registry.Labels().CheckLastsUntil(r.Context(), rec, asked.Expires)
		}
		if err == nil && setsLimits && !body.isZero() { // A refusal of the labels must come before any limit changes.
			err = s.Registry.Labels().CheckChange(r.Context(), rec, relabel)
		}
		return err
	})(w, r)
	if err == nil && setsLimits {
		err = s.setLimits(r, req)
	}
	if err != nil {
		return err
	}
	err = s.withRegistryTimeout(func(w http.ResponseWriter, r *http.Request) error {
		if !body.isZero() {
			if err := s.Registry.Labels().Change(r.Context(), rec, relabel); err != nil {
				return err
			}
		}
		if err := s.Registry.AwaitRecorded(r.Context(), 0); err != nil {
			return err
		}
		return s.getActor(w, r)
	})(w, r)
	if code := actor.CodeOf(err); setsLimits && code != "" && code != actor.Unconfirmed && code != actor.NotFound {
		return actor.Errorf(actor.Unconfirmed, "the limits are set, but the rest of the call failed (%v): repeat it", err)
	}
	return err
}

// checkPrivileged refuses to make an actor privileged if its tenant may have no such actor.
func (s *server) checkPrivileged(r *http.Request, id actor.ID, to actor.Limits) error {
	if !to.Privileged {
		return nil
	}
	accounts, err := s.Registry.Tenants().Owning(r.Context(), id)
	return cmp.Or(err, accounts.Of(id).CheckPrivileged(to))
}

// setLimits has the actor's holder change its limits, or the router if it has none.
func (s *server) setLimits(r *http.Request, req *router.Request) error {
	var diskPending bool
	err := s.Router.Do(r.Context(), req, func(e peer.Event) error {
		diskPending = e.Header.Get(peer.HeaderDiskPending) != ""
		return nil
	})
	if err != nil {
		return err
	}
	if req.Limits.To.Disk > 0 && diskPending {
		// A disk grows only at the next wake, so the actor is put to sleep.
		pause := &router.Request{ID: req.ID, UID: req.UID, Kind: peer.Pause, Arrived: req.Arrived, Wait: req.Wait}
		pause.Series = req.Series
		if err := s.Router.Do(r.Context(), pause, func(peer.Event) error { return nil }); err != nil {
			return actor.Errorf(actor.Unconfirmed, "the limits are set, but the disk grows only after a sleep (%v): pause the actor", err)
		}
	}
	return nil
}
