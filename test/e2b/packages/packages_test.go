// Package packages runs npm's packages for E2B, unmodified, against a cluster that they find by E2B_DOMAIN.
// The tests are in the .mjs files. It needs root, and `make build base e2b-sdk`.
package packages

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// patience only catches a hang.
const patience = 30 * time.Minute

func TestMain(m *testing.M) { rig.Main(m, nil) }

// setUp makes a wildcard certificate. It also makes a Debian mirror, with empty stand-ins for what Mastra installs.
const setUp = `
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=torpor -keyout key.pem -out cert.pem \
	-addext 'subjectAltName=DNS:*.sandboxes.test,IP:127.0.0.1'
umask 022
mkdir -p root/mirror root/etc/apt/apt.conf.d
for name in s3fs fuse; do
	mkdir -p $name/DEBIAN
	printf 'Package: %s\nVersion: 1\nArchitecture: all\nMaintainer: nobody\nDescription: nothing\n' $name >$name/DEBIAN/control
	dpkg-deb --build $name root/mirror/$name.deb
	{
		cat $name/DEBIAN/control
		cd root/mirror
		printf 'Filename: ./%s.deb\nSize: %s\nSHA256: %.64s\n\n' $name $(stat -c %s $name.deb) "$(sha256sum $name.deb)"
		cd ../..
	} >>root/mirror/Packages
done
echo 'deb [trusted=yes] file:/mirror ./' >root/mirror/sources.list
echo 'Dir::Etc::SourceList "/mirror/sources.list"; Dir::Etc::SourceParts "-";' >root/etc/apt/apt.conf.d/99mirror
`

// serveOn returns the address of a server that answers every request.
func serveOn(t *testing.T, host string) string {
	l, err := net.Listen("tcp", host+":0")
	rig.Check(t, err)
	t.Cleanup(func() { l.Close() })
	go http.Serve(l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	return l.Addr().String()
}

func TestPackages(t *testing.T) {
	t.Parallel()
	ctx, dir := rig.Context(t, patience), t.TempDir()
	env := os.Environ()
	run := func(t *testing.T, name string, args ...string) {
		cmd := exec.CommandContext(ctx, name, args...)
		cmd.Env = env
		out, err := cmd.CombinedOutput()
		t.Logf("%s", out)
		rig.Check(t, err)
	}
	run(t, "sh", "-ec", `cd "$0"`+setUp, dir)
	cert := filepath.Join(dir, "cert.pem")
	c := &rig.Cluster{StartLimit: patience, Options: localcluster.Options{
		Nodes:   2,
		Workers: 8,
		Args:    []string{"--lease", "1m", "--node-memory", "3GiB", "--tls-cert", cert, "--tls-key", filepath.Join(dir, "key.pem")},
	}}
	c.Start(t)

	info := c.Info()
	router, err := url.Parse(info.Routers[0])
	rig.Check(t, err)
	named := strings.Replace(serveOn(t, "127.0.0.1"), "127.0.0.1", "localhost", 1)
	numbered := serveOn(t, "127.0.0.2")
	env = append(env, "E2B_DOMAIN=sandboxes.test:"+router.Port(), "E2B_API_KEY=e2b_"+info.Token,
		"TORPOR_URL="+info.Routers[0], "TORPOR_TOKEN="+info.Token, "TORPOR_CA="+cert, "NODE_EXTRA_CA_CERTS="+cert,
		fmt.Sprintf("NODE_OPTIONS=--import %q", filepath.Join(rig.Root, "test/e2b/packages/wildcard.mjs")),
		"ROUTERS="+strings.Join(info.Routers, " "), "NAMED="+named, "NUMBERED="+numbered,
		"HOME="+dir, "NO_UPDATE_NOTIFIER=1", "MASTRA_TELEMETRY_DISABLED=1", "OPENAI_AGENTS_DISABLE_TRACING=1")
	run(t, rig.Program, "template", "create", "base", "--base", "--warm", "--copy", filepath.Join(dir, "root")+":/",
		"--allow-egress", named, "--allow-egress", numbered)

	for _, name := range []string{"examples", "options", "interpreter"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The interpreter's package leaves a timer behind when a call fails.
			run(t, filepath.Join(rig.Root, "build", "node"), "--test-force-exit", name+".test.mjs")
		})
	}
}
