package templates

import (
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// The tests are in test/e2b, where the SDK is. They need `make base e2b-sdk`.
func TestE2BsSDKBuildsTemplates(t *testing.T) {
	t.Parallel()
	for _, sdk := range []string{"e2b", "e2b-newest"} {
		t.Run(sdk, func(t *testing.T) { newProject(t).runSDK(sdk, shared.Info().Routers[0]) })
	}
}

func (p *project) runSDK(sdk, url string, nodeFlags ...string) {
	tests := filepath.Join(rig.Root, "test", "e2b", "templates.test.mjs")
	cmd := p.command(filepath.Join(rig.Root, "build", "node"), append(nodeFlags, tests)...)
	cmd.Env = append(cmd.Env, "E2B_API_URL="+url, "E2B_SANDBOX_URL="+url, "E2B_API_KEY=e2b_"+p.cluster.Info().Token,
		"SDK="+sdk, "IMAGE="+image, "NAME="+p.name, "TENANT_KEY="+p.output("token", "create", "--prefix", "tenant-"))
	if out, err := cmd.CombinedOutput(); err != nil {
		p.t.Errorf("%v\n%s", err, out)
	}
}
