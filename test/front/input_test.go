package front

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/test/rig"
)

// refusedFor expects a 400 whose detail names the cause.
func refusedFor(t *testing.T, cause string, c *client.Client, call, body string) {
	t.Helper()
	if resp := expect(t, "400 bad_request", c, call, body); !strings.Contains(string(resp.Body), cause) {
		t.Errorf("%s %s: the answer does not name %q: %s", call, body, cause, resp.Body)
	}
}

// It goes through the spec, so a call that is added later is checked too.
func TestEveryCallRefusesAParameterOrAFieldThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	r := pair(t)
	c, id := r.admin(t), r.actor(t, "strict")
	fill := strings.NewReplacer("{id}", id, "{name}", id, "{build}", id, "{token}", id)
	for pattern, item := range spec().Paths.Map() {
		if strings.Contains(pattern, "/http/") {
			continue
		}
		for method := range item.Operations() {
			call := method + " " + fill.Replace(pattern)
			refusedFor(t, "colour", c, call+"?colour=red", "")
			if strings.HasPrefix(pattern, "/v1/") {
				refusedFor(t, "colour", c, call, `{"colour": "red"}`+"\n")
			}
		}
	}
	a, err := c.Actor(t.Context(), id)
	rig.Check(t, err)
	rig.Equal(t, "the epoch of an actor that nothing was done to", a.Epoch, 0)
	expect(t, "200", c, "POST "+client.ActorPath(id, "x?colour=red&colour;"), `{"colour": "red"} {`)
}

func TestACallRefusesWhatItWouldHaveToGuess(t *testing.T) {
	t.Parallel()
	c, id := pair(t).admin(t), rig.NewName("guess")
	at := "/v1/actors/" + id
	for body, cause := range map[string]string{
		`{"template": "probe", "allowEgress": []}`:                                    "allowEgress",
		`{"Template": "probe"}`:                                                       "Template",
		`{"template": "probe", "allow_egress": [], "allow_egress": ["*"]}`:            "duplicate",
		`{"template": "probe"} {"allow_egress": []}`:                                  "after top-level value",
		`{"template": "probe", "allow_egress": null}`:                                 "null",
		`{"template": "probe", "memory": "1GiB"}`:                                     "memory",
		`{"template": "probe", "egress_headers": [{"host": "a.test", "vlaue": "v"}]}`: "vlaue",
		"{\"template\": \"probe\xff\"}":                                               "UTF-8",
		`["probe"]`:                                                                   "no JSON object",
	} {
		refusedFor(t, cause, c, "PUT "+at, body)
	}
	expect(t, "404 not_found", c, "GET "+at, "")
	expect(t, "201", c, "PUT "+at, "\uFEFF{\r\n\"template\": \"probe\"\r\n}\r\n")

	for call, cause := range map[string]string{
		"POST " + at + "/pause?drop=false&drop=true": "2 times",
		"POST " + at + "/reboot?rescue":              "no value",
		"GET /v1/actors?limit=1;prefix=a":            "semicolon",
		"GET /v1/actors?prefix=%zz":                  "escape",
		"GET /v1/actors?Prefix=a":                    "Prefix",
	} {
		refusedFor(t, cause, c, call, "")
	}
	refusedFor(t, "drop", c, "POST "+at+"/pause", `{"drop": true}`)
	for _, nothing := range []string{"{}", "null", "\n"} {
		expect(t, "200", c, "POST "+at+"/pause", nothing)
	}
	refusedFor(t, "other", c, "PUT /v1/templates/"+id, `{"name": "other", "command": ["true"]}`+"\n")
}

func TestAListKeepsToItsPrefixAndToItsToken(t *testing.T) {
	t.Parallel()
	r := pair(t)
	admin, p := r.admin(t), rig.NewName("list")+"-"
	rig.Check(t, admin.CreateActors(t.Context(), []string{p + "a", p + "b", p + "b-1", p + "b-2", p + "c"}, "probe"))
	tenant := r.as(t, 1, r.token(t, client.Scope{Prefix: p + "b-"}, 0).Token)
	listed := func(c *client.Client, prefix string) string {
		var ids []string
		var page struct {
			Actors []client.Actor
			Next   string
		}
		for more := true; more; more = page.Next != "" {
			rig.Check(t, json.Unmarshal(expect(t, "200", c, "GET /v1/actors?limit=2&prefix="+prefix+"&after="+page.Next, "").Body, &page))
			for _, a := range page.Actors {
				ids = append(ids, strings.TrimPrefix(a.ID, p))
			}
		}
		return strings.Join(ids, " ")
	}
	rig.Equal(t, "the admin's list", listed(admin, p+"b"), "b b-1 b-2")
	rig.Equal(t, "the list of a prefix that nobody has", listed(admin, p+"bb"), "")
	rig.Equal(t, "a tenant's list of a wider prefix", listed(tenant, p), "b-1 b-2")
	rig.Equal(t, "a tenant's list of a narrower prefix", listed(tenant, p+"b-2"), "b-2")
	rig.Equal(t, "a tenant's list of another's prefix", listed(tenant, p+"a"), "")
}

func TestABuildsActorsEndNoListEarly(t *testing.T) {
	t.Parallel()
	r, p := pair(t), rig.NewName("list")+"-"
	hidden := p + actor.BuilderPrefix
	rig.Check(t, r.admin(t).CreateActors(t.Context(), []string{p + "a", hidden + "1", hidden + "2", hidden + "3", p + "y", p + "z"}, "probe"))
	c := r.as(t, 1, r.token(t, client.Scope{Prefix: p}, 0).Token)
	var ids []string
	for after, more := "", true; more; more = after != "" {
		page, next, err := c.Actors(t.Context(), after, 1)
		rig.Check(t, err)
		for _, a := range page {
			ids = append(ids, strings.TrimPrefix(a.ID, p))
		}
		if after = next; strings.HasPrefix(after, hidden) {
			t.Errorf("next names %s, which the token may not see", after)
		}
	}
	rig.Equal(t, "the list", strings.Join(ids, " "), "a y z")
}

func TestAForkTakesLimitsAsItsSourceWould(t *testing.T) {
	t.Parallel()
	r := pair(t)
	admin, id := r.admin(t), r.actor(t, "limited")
	tenant := r.as(t, 1, r.token(t, client.Scope{Prefix: id}, 0).Token)
	_, err := admin.SetLimits(t.Context(), id, client.Limits{Memory: 512 << 20, AllowEgress: []string{"a.test"}})
	rig.Check(t, err)
	fork := "POST /v1/actors/" + id + "/fork"
	// A router forks a sleeping actor, and a node one that runs.
	for _, state := range []string{"asleep", "running"} {
		name := id + "-" + state
		expect(t, "403 forbidden", tenant, fork, `{"id": "`+name+`", "memory": 1073741824}`)
		expect(t, "403 forbidden", tenant, fork, `{"id": "`+name+`", "allow_egress": ["*"]}`)
		expect(t, "400 bad_request", admin, fork, `{"id": "`+name+`", "disk": 67108864}`)
		expect(t, "404 not_found", admin, "GET /v1/actors/"+name, "")

		expect(t, "201", tenant, fork, `{"id": "`+name+`", "allow_egress": [], "memory": 268435456}`)
		narrow, err := admin.Actor(t.Context(), name)
		rig.Check(t, err)
		rig.Equal(t, "the fork's memory and hosts", [2]int64{narrow.Memory, int64(len(narrow.AllowEgress))}, [2]int64{256 << 20, 0})
		expect(t, "200", tenant, "POST "+client.ActorPath(name, "x"), "")

		_, err = admin.ForkWithLimits(t.Context(), id, client.Limits{Memory: 1 << 30}, name+"-wide")
		rig.Check(t, err)
		wide, err := admin.Actor(t.Context(), name+"-wide")
		rig.Check(t, err)
		rig.Equal(t, "the memory that an admin gave", wide.Memory, 1<<30)
		rig.Equal(t, "the hosts that it took over", strings.Join(wide.AllowEgress, " "), "a.test")
		expect(t, "200", admin, "POST "+client.ActorPath(id, "x?header=Torpor-Keep-Awake:10m"), "")
	}
	source, err := admin.Actor(t.Context(), id)
	rig.Check(t, err)
	rig.Equal(t, "the source's memory", source.Memory, 512<<20)
	expect(t, "204", admin, "DELETE /v1/actors/"+id, "")
}
