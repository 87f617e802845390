package distrust

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/torpor-dev/torpor/client"
	torpor "github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/datakey/datakeytest"
	"github.com/torpor-dev/torpor/test/rig"
)

// secrets are texts to look for, each with what it is.
type secrets map[string]string

func (s secrets) addKey(what string, key []byte) {
	encodings := []string{
		string(key),
		hex.EncodeToString(key),
		base64.RawStdEncoding.EncodeToString(key),
		base64.RawURLEncoding.EncodeToString(key),
	}
	for _, text := range encodings {
		s[text] = what
	}
}

func (s secrets) in(data []byte) (found []string) {
	for text, what := range s {
		if bytes.Contains(data, []byte(text)) {
			found = append(found, what)
		}
	}
	return found
}

// purposes reads the source for the keys that are derived from the join secret, so that a new one is covered too.
func purposes(t *testing.T) (all []string) {
	derive := regexp.MustCompile(`\bDerive\("([^"]+)"\)`)
	rig.Check(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			source, _ := os.ReadFile(path)
			for _, match := range derive.FindAllSubmatch(source, -1) {
				all = append(all, string(match[1]))
			}
		}
		return err
	}))
	if !slices.Contains(all, "certificate authority") {
		t.Fatalf("found only the purposes %q", all)
	}
	return all
}

// addHiddenKeys adds those whose purposes are not in the source: the one that signs tokens, and that of an actor's packs.
func (s secrets) addHiddenKeys(a *actor, keys *trust.Keys, limited string) {
	t, info := a.t, a.cluster.Info()
	addr, err := server.AddrIn(filepath.Join(info.Processes[0].Dir, "registry"))
	if members := info.Role(localcluster.RoleRegistry); len(members) > 0 {
		addr, err = members[0].Addr, nil
	}
	rig.Check(t, err)
	r, err := registry.Connect(t.Context(), []string{addr}, keys, "", nil)
	rig.Check(t, err)
	defer r.Close()

	signing := keys.Derive("tokens of " + r.Identity())
	signed, signature, _ := strings.Cut(limited, ".")
	mac := hmac.New(sha256.New, signing)
	mac.Write([]byte(signed))
	if base64.RawURLEncoding.EncodeToString(mac.Sum(nil)) != signature {
		t.Fatal("tokens are signed with another key")
	}
	s.addKey("the key that signs tokens", signing)

	rec, _, err := r.Actors().Get(t.Context(), torpor.ID(a.id))
	rig.Check(t, err)
	dataKey := datakeytest.Of(t, a.cluster.Running)
	s.addKey("the data key", dataKey[:])
	for _, purpose := range purposes(t) {
		derived := dataKey.Derive(purpose)
		s.addKey("the data key's key for "+purpose, derived[:])
	}
	own, err := hkdf.Expand(sha256.New, dataKey[:], "owner"+string(rec.UID[:]), 32)
	rig.Check(t, err)
	s.addKey("the key of an actor's packs", own)
}

// addSandbox sends E2B's secrets through a router. The guest has no agent, so they get no further, and the calls fail.
func (s secrets) addSandbox(a *actor) {
	call := func(method, path, body string, header http.Header) []byte {
		header.Set("Torpor-Wait", patience.String())
		resp, err := a.Do(a.t.Context(), method, path, header, strings.NewReader(body))
		rig.Check(a.t, err)
		return resp.Body
	}
	variable := newWord()
	s[variable] = "a sandbox's variable"
	said := call("POST", "/sandboxes", `{"templateID": "guest", "envVars": {"KEY": "`+variable+`"}}`, http.Header{"X-Api-Key": {a.Token}})
	if !bytes.Contains(said, []byte("no guest agent")) {
		a.t.Errorf("the variable did not get as far as the guest: %s", said)
	}
	var box struct{ SandboxID, EnvdAccessToken, TrafficAccessToken string }
	created := call("POST", "/sandboxes", `{"templateID": "guest", "timeout": 3600}`, http.Header{"X-Api-Key": {a.Token}})
	rig.Check(a.t, json.Unmarshal(created, &box))
	defer a.DeleteActor(a.t.Context(), box.SandboxID)
	sum := sha256.Sum256([]byte("x:read::" + box.EnvdAccessToken))
	link := base64.RawStdEncoding.EncodeToString(sum[:])
	s[box.EnvdAccessToken], s[box.TrafficAccessToken] = "an access token", "a traffic token"
	s[link], s[url.QueryEscape(link)] = "a link's signature", "a link's signature"
	call("GET", "/files?path=x&signature=v1_"+url.QueryEscape(link), "", http.Header{})
	call("GET", "/", "", http.Header{
		"E2b-Sandbox-Id":           {box.SandboxID},
		"E2b-Sandbox-Port":         {"1"},
		"E2b-Traffic-Access-Token": {box.TrafficAccessToken},
	})
}

// othersCanRead reports whether a user who is not the owner can get from dir to a file, and read it.
func othersCanRead(dir, path string) bool {
	for need := fs.FileMode(0o044); path != dir; path, need = filepath.Dir(path), 0o011 {
		if info, err := os.Stat(path); err != nil || info.Mode()&need == 0 {
			return false
		}
	}
	return true
}

func TestSecretsStayWhereTheyBelong(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		secret, keys := r.secret(t)
		token := r.Info().Token
		all := secrets{
			secret:        "the join secret",
			storePassword: "the store's password",
			imagePassword: "an image's password",
			imageLogin:    "an image's login",
		}
		for _, purpose := range purposes(t) {
			all.addKey("the key for "+purpose, keys.Derive(purpose))
		}
		all[token] = "the token"

		// An image may ask for its importer's variables by name. Failures give the logs something to say.
		private := newWord()
		rig.Check(t, r.importImage(t, private, v1.Config{Env: []string{"A=$TORPOR_TOKEN", "B=${AWS_SECRET_ACCESS_KEY}"}}, nil))
		if r.importImage(t, newWord(), v1.Config{Env: []string{"TORPOR_TOKEN"}}, nil) == nil {
			t.Error("a variable with no value was given one")
		}
		if r.importImage(t, newWord(), v1.Config{}, [][]byte{[]byte("no tar")}) == nil {
			t.Error("a broken image was imported")
		}
		a := r.newActor(t, newWord(), private)
		limited, err := a.CreateToken(t.Context(), client.Scope{Actor: a.id}, time.Hour, "")
		rig.Check(t, err)
		all[limited.Token] = "a limited token"
		all.addHiddenKeys(a, keys, limited.Token)
		all.addSandbox(a)
		_, err = client.New(a.URL, limited.Token).Nodes(t.Context())
		if err == nil {
			t.Error("an actor's token lists the nodes")
		}
		for _, wrong := range []string{secret, token + "x", limited.Token + "x"} {
			client.New(a.URL, wrong).Call(t.Context(), a.id, "GET", "/self/", nil, nil)
		}
		rig.Check(t, syscall.Kill(a.sentry(), syscall.SIGKILL))
		poll.Eventually(t, func() error { _, err := a.try("/self/"); return err })
		a.pause(client.DropAll)

		wantNone := func(place string, data []byte) {
			if found := all.in(data); found != nil {
				t.Errorf("%s has %q", place, found)
			}
		}
		wantNone("what the guest sees", []byte(a.call("/self/")))
		pages := []string{"/metrics", "/v1/overview", "/v1/members", "/v1/tokens", "/v1/templates",
			"/v1/actors/" + a.id + "/timeline", "/debug/pprof/goroutine?debug=1"}
		for _, path := range pages {
			resp, err := a.Do(t.Context(), "GET", path, http.Header{"Torpor-Wait": {patience.String()}}, nil)
			rig.Check(t, err)
			rig.Check(t, resp.Err())
			wantNone(path, resp.Body)
		}
		withinReach(t, a.sentry(), func(place string, data []byte) { wantNone("a sandbox's "+place, data) })

		// Members keep the environment that their operator gave them. What they start gets none of it.
		servers := r.serverPIDs()
		for _, pid := range r.processes() {
			arguments, _ := os.ReadFile(proc(pid, "cmdline"))
			wantNone("the command line "+string(arguments), arguments)
			environment, _ := os.ReadFile(proc(pid, "environ"))
			// A child that has not yet called exec is still a copy of its node.
			if slices.Contains(servers, pid) || bytes.HasPrefix(arguments, []byte(rig.Program+"\x00")) || len(arguments) == 0 {
				environment = bytes.ReplaceAll(environment, []byte(storePassword), nil)
			}
			wantNone("the environment of "+string(arguments), environment)
		}

		holders := map[string]string{"secret": "the join secret", "cluster.json": "the token"}
		rig.Check(t, filepath.WalkDir(r.Dir(), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return nil // Files come and go.
			}
			if othersCanRead(r.Dir(), path) {
				t.Errorf("other users can read %s", path)
			}
			var found []string
			eachExtent(path, func(data []byte) { found = append(found, all.in(data)...) })
			if own, ok := holders[strings.TrimPrefix(path, r.Dir()+"/")]; ok && !slices.Equal(found, []string{own}) || !ok && found != nil {
				t.Errorf("%s has %q", path, found)
			}
			return nil
		}))
	})
}

// No secret is in a process's arguments, so it must find them with no environment at all.
func TestArgumentsAloneRestartAProcess(t *testing.T) {
	r := three.get(t)
	for _, role := range []string{localcluster.RoleStore, localcluster.RoleRegistry, localcluster.RoleNode} {
		p := r.Info().Role(role)[2]
		stop := syscall.SIGTERM
		if role == localcluster.RoleStore {
			stop = syscall.SIGKILL // A graceful stop would take ten seconds.
		}
		rig.Check(t, p.Signal(stop))
		rig.Check(t, p.Wait(t.Context()))
		cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
		cmd.Dir = "/"
		cmd.Env = []string{}
		rig.Check(t, cmd.Start())
		go cmd.Wait() // `torpor up` stops it.
		poll.Eventually(t, func() error {
			if now, _ := r.Info().Process(p.Name); now.PID != cmd.Process.Pid {
				return errors.New(p.Name + " has not started")
			}
			return nil
		})
		rig.Check(t, r.Ready(t.Context(), p.Name))
	}
}
