package templates

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// roundRobin returns the URL of a load balancer that sends each request to the next router.
func roundRobin(t *testing.T, routers []string) string {
	var requests atomic.Int64
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		router, _ := url.Parse(routers[int(requests.Add(1))%len(routers)])
		r.SetURL(router)
		r.Out.Host = r.In.Host
	}})
	t.Cleanup(balancer.Close)
	return balancer.URL
}

func TestBuildsInAClusterOfSeveralNodes(t *testing.T) {
	t.Parallel()
	options := clusterOptions(2)
	options.Nodes = 3
	p := newProject(t, "Dockerfile", "FROM IMAGE AS a\nRUN echo made >/made\nFROM IMAGE\nCOPY --from=a /made /\nRUN cp /made /copy")
	p.cluster = rig.Start(t, options)
	info := p.cluster.Info()
	balancer := roundRobin(t, info.Routers)
	p.succeeds("env", append([]string{"TORPOR_URL=" + balancer, rig.Program}, p.buildArgs()...)...)
	for _, node := range info.Role(localcluster.RoleNode) {
		b := p.newBox()
		p.torpor("actor", "resume", b.Actor, "--node", node.Name, "--wait", "4m")
		rig.Equal(t, "the file on "+node.Name, b.sh("cat /copy"), "made")
	}
	p.runSDK("e2b-newest", balancer, "--test-name-pattern=steps, copies")
	p.torpor("store", "check", "--dir", p.cluster.Dir())
}
