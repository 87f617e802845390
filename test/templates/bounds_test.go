package templates

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// sdk makes the calls of E2B's SDK by hand.
type sdk struct {
	*project
	key string
}

type sdkAnswer struct {
	Code                 int
	BuildID, Status, URL string
	Reason               struct{ Message string }
}

func newSDK(t *testing.T) *sdk { return &sdk{newProject(t), shared.Info().Token} }

func (s *sdk) call(method, path, body string) (answer sdkAnswer) {
	s.t.Helper()
	req, err := http.NewRequestWithContext(rig.Context(s.t, rig.Patience), method, shared.Info().Routers[0]+path, strings.NewReader(body))
	rig.Check(s.t, err)
	req.Header.Set("X-Api-Key", s.key)
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	rig.Check(s.t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusNoContent {
		rig.Check(s.t, json.NewDecoder(resp.Body).Decode(&answer))
	}
	return answer
}

// start begins a build. failure waits for its end, and returns "" if it has succeeded.
func (s *sdk) start(template string) (failure func() string) {
	path := "/templates/" + s.name + "/builds/" + s.call("POST", "/v3/templates", fmt.Sprintf(`{"name": %q}`, s.name)).BuildID
	rig.Equal(s.t, "the error of the build's start", s.call("POST", "/v2"+path, template).Code, 0)
	return func() string {
		var answer sdkAnswer
		ended := poll.Until(func() bool {
			answer = s.call("GET", path+"/status", "")
			return answer.Status == "ready" || answer.Status == "error"
		})
		rig.Equal(s.t, "whether the build has ended", ended, true)
		return answer.Reason.Message
	}
}

// fromRegistry returns a template whose image comes from a registry that answers in a given way.
func fromRegistry(t *testing.T, answer http.HandlerFunc) string {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return fmt.Sprintf(`{"fromImage": "%s/app"}`, server.Listener.Addr())
}

// Each three bytes of this manifest take over a hundred once they are parsed.
func TestABuildThatRunsOutOfMemoryEndsAlone(t *testing.T) {
	t.Parallel()
	failure := newSDK(t).start(fromRegistry(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v2/" {
			return
		}
		w.Header().Set("Content-Type", "application/vnd.oci.image.manifest.v1+json")
		io.WriteString(w, `{"layers": [{}`+strings.Repeat(",{}", 5<<20)+"]}")
	}))
	contains(t, failure(), "may use 512 MiB of memory")
}

func TestARevocationEndsABuild(t *testing.T) {
	t.Parallel()
	s, admin := newSDK(t), shared.Client(0)
	made, err := admin.CreateToken(t.Context(), client.Scope{Admin: true}, 0, "")
	rig.Check(t, err)
	s.key = made.Token
	revoke := sync.OnceValue(func() error { return admin.RevokeToken(t.Context(), made.ID) })
	failure := s.start(fromRegistry(t, func(_ http.ResponseWriter, r *http.Request) {
		if revoke() == nil {
			<-r.Context().Done()
		}
	}))
	s.key = admin.Token
	contains(t, failure(), "has been revoked")
}

// A buffer that doubles would need more for this output than the builder has.
func TestAStepCannotMakeItsBuilderKeepItsOutput(t *testing.T) {
	t.Parallel()
	const step = `{"type": "RUN", "args": ["head -c 300M /dev/zero >/proc/$PPID/fd/1", "root"]}`
	failure := newSDK(t).start(fmt.Sprintf(`{"fromImage": %q, "steps": [%s]}`, image, step))
	contains(t, failure(), "the step ended with no result")
}

func TestAnUploadThatIsNoTarIsRefused(t *testing.T) {
	t.Parallel()
	s := newSDK(t)
	link := strings.TrimPrefix(s.call("GET", "/templates/"+s.name+"/files/"+s.name, "").URL, shared.Info().Routers[0])
	for _, body := range []string{"", "\x1f\x8b", "\xfd7zXZ\x00"} {
		rig.Equal(t, fmt.Sprintf("the answer to %q", body), s.call("PUT", link, body).Code, http.StatusBadRequest)
	}
}
