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
		t.Run(sdk, func(t *testing.T) {
			p := newProject(t)
			cmd := p.command(filepath.Join(rig.Root, "build", "node"), filepath.Join(rig.Root, "test", "e2b", "templates.test.mjs"))
			info := shared.Info()
			cmd.Env = append(cmd.Env, "E2B_API_URL="+info.Routers[0], "E2B_SANDBOX_URL="+info.Routers[0], "E2B_API_KEY=e2b_"+info.Token,
				"SDK="+sdk, "IMAGE="+image, "NAME="+p.name, "TENANT_KEY="+p.output("token", "create", "--prefix", "tenant-"))
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}
