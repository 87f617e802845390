package templates

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestATenantBuildsWithACacheOfItsOwn(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN head -c 16 /dev/urandom | md5sum >/drawn\n")
	drawnFor := func(tenant string) string {
		p.output("tenant", "create", tenant)
		token := "TORPOR_TOKEN=" + p.output("token", "create", "--tenant", tenant)
		as := func(args ...string) string {
			return p.succeeds("env", append([]string{token, rig.Program}, args...)...)
		}
		app := tenant + "-app"
		as("template", "build", app, ".")
		rig.Equal(t, "the steps of a second build that are cached", strings.Count(as("template", "build", app, "."), "(cached)"), 2)
		as("actor", "create", app, "--template", app)
		drawn := as("actor", "exec", app, "--", "cat", "/drawn")
		as("actor", "delete", app)
		as("template", "delete", app)
		p.output("tenant", "delete", tenant)
		return drawn
	}
	if first := drawnFor(strings.Repeat("a", 24)); first == drawnFor(rig.NewName("bolt")) {
		t.Errorf("both tenants got the step that drew %s", first)
	}
}

// It needs `make base e2b-sdk`.
func TestATenantBuildsWithE2BsSDK(t *testing.T) {
	t.Parallel()
	p := newProject(t)
	p.output("tenant", "create", p.name)
	url := shared.Info().Routers[0]
	cmd := p.command(filepath.Join(rig.Root, "build", "node"), filepath.Join(rig.Root, "test", "e2b", "tenant.mjs"))
	cmd.Env = append(cmd.Env, "E2B_API_URL="+url, "E2B_SANDBOX_URL="+url, "IMAGE="+image, "TENANT="+p.name,
		"E2B_API_KEY=e2b_"+p.output("token", "create", "--tenant", p.name))
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestATenantWithLowLimitsBuildsWithTheDefaults(t *testing.T) {
	t.Parallel()
	p, tenant := newProject(t, "Dockerfile", "FROM IMAGE\nRUN true\n"), rig.NewName("small")
	limits := client.Limits{Memory: 512 << 20, Disk: 1 << 30, CPUs: 1, AllowEgress: []string{}}
	_, err := shared.Client(0).CreateTenant(t.Context(), tenant, client.TenantSettings{Limits: limits})
	rig.Check(t, err)
	s := &sdk{p, strings.TrimSpace(p.output("token", "create", "--tenant", tenant))}
	p.succeeds("env", "TORPOR_TOKEN="+s.key, rig.Program, "template", "build", tenant+"-app", ".")

	// E2B's SDK uploads all of a build's copies at once.
	var uploads sync.WaitGroup
	for i := range 20 {
		_, path, _ := strings.Cut(s.call("GET", fmt.Sprint("/templates/app/files/hash", i), "").URL, "/templates/")
		uploads.Go(func() {
			if code := s.call("PUT", "/templates/"+path, string(layerOf(t, "file", "text"))).Code; code != 0 {
				t.Errorf("an upload got %d", code)
			}
		})
	}
	uploads.Wait()
}

func TestATenantWithLowLimitsBuildsFromAnImageWithE2BsSDK(t *testing.T) {
	t.Parallel()
	p, tenant := newProject(t), rig.NewName("small")
	p.name = tenant + "-app"
	registry, _, _ := strings.Cut(image, "/")
	limits := client.Limits{Memory: 512 << 20, Disk: 1 << 30, CPUs: 1, AllowEgress: []string{registry}}
	_, err := shared.Client(0).CreateTenant(t.Context(), tenant, client.TenantSettings{Limits: limits})
	rig.Check(t, err)
	s := &sdk{p, strings.TrimSpace(p.output("token", "create", "--tenant", tenant))}
	rig.Equal(t, "the build's failure", s.start(fmt.Sprintf(`{"fromImage": %q}`, image))(), "")
}
