// Package upgrade stores actors with a real build of each commit in releases.txt, and opens them with today's.
// It needs root, and `make build rootfs old-builds`.
package upgrade

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
	"github.com/torpor-dev/torpor/test/skip"
	"github.com/torpor-dev/torpor/test/strict"
)

var poll = rig.Poller{Every: 200 * time.Millisecond, Limit: rig.Patience}

func TestMain(m *testing.M) {
	storetest.SetBucketEnv()
	if strict.On() { // The old program's upkeep, and then today's, meets every step.
		args = slices.Concat(args, []string{"--hurry"})
	}
	rig.Main(m, serveDigests)
}

// args are the flags of every start. The lease outlasts a stall of the machine, which would roll actors back.
var args = []string{"--node-memory", "1GiB", "--node-cache", "256MiB", "--lease", "1m"}

// A release is a line of releases.txt.
type release struct {
	commit string
	format int
}

func releases(t *testing.T) (all []release) {
	text, err := os.ReadFile("releases.txt")
	rig.Check(t, err)
	for line := range strings.Lines(string(text)) {
		if !strings.HasPrefix(line, "#") {
			var r release
			_, err := fmt.Sscan(line, &r.commit, &r.format)
			rig.Check(t, err)
			all = append(all, r)
		}
	}
	return all
}

// bin returns the folder in which `make old-builds` has put the release.
func (r release) bin(t *testing.T) string {
	cache, err := os.UserCacheDir()
	rig.Check(t, err)
	bin := filepath.Join(cache, "torpor", "releases", r.commit)
	if _, err := os.Stat(bin); err == nil {
		return bin
	}
	if exec.Command("git", "cat-file", "-e", r.commit).Run() != nil {
		skip.Loudly(t, "this checkout's history lacks the commit")
	}
	t.Fatalf("%s is missing: run `make old-builds`", bin)
	return ""
}

// cluster is a cluster that changes from one build of Torpor to another.
type cluster struct {
	rig.Cluster
	t        *testing.T
	old, new string // These are the folders of the two programs. The test may change what is in new.
}

func newCluster(t *testing.T, from release, nodes int) *cluster {
	c := &cluster{t: t, old: from.bin(t), new: rig.TempDir(t)}
	ours := filepath.Dir(rig.Program)
	// A program finds the rest of its install beside itself, so it alone must be a copy.
	rig.Check(t, exec.Command("cp", rig.Program, c.new).Run())
	rig.Check(t, exec.Command("cp", "-as", ours+"/torpor-agent", ours+"/weed", c.new).Run())
	rig.Check(t, os.Mkdir(filepath.Join(c.new, "sandbox"), 0o755))
	for _, bin := range []string{c.old, ours} {
		build := sandboxBuild(t, bin)
		os.Symlink(filepath.Join(bin, "sandbox", build), filepath.Join(c.new, "sandbox", build)) // The two builds may be one.
		rig.Check(t, os.WriteFile(filepath.Join(c.new, "sandbox", "current"), []byte(build), 0o644))
	}
	c.Options = localcluster.Options{
		Program: filepath.Join(c.old, "torpor"),
		Nodes:   nodes,
		Workers: 3,
		Args:    args,
		Env:     []string{"SSL_CERT_FILE=" + certificatePath()},
	}
	c.Start(t)
	return c
}

func sandboxBuild(t *testing.T, bin string) string {
	name, err := os.ReadFile(filepath.Join(bin, "sandbox", "current"))
	rig.Check(t, err)
	return strings.TrimSpace(string(name))
}

// startNew starts the stopped cluster with today's program.
func (c *cluster) startNew(flags ...string) {
	c.t.Helper()
	c.Options.Args = append(flags, args...)
	c.Options.Program = filepath.Join(c.new, "torpor")
	rig.Check(c.t, c.Launch())
}

// try runs a command of the program at a path. The error has what it printed.
func (c *cluster) try(program, input string, args ...string) (string, error) {
	cmd := exec.CommandContext(rig.Context(c.t, rig.Patience), program, args...)
	cmd.Env = append(os.Environ(), rig.ClientEnv(c.Info())...)
	cmd.Stdin = strings.NewReader(input)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("torpor %s: %w: %s%s", strings.Join(args, " "), err, out, &stderr)
	}
	return strings.TrimSpace(string(out)), err
}

// torpor runs a command of the program that the cluster runs.
func (c *cluster) torpor(args ...string) string {
	c.t.Helper()
	out, err := c.try(c.Options.Program, "", args...)
	rig.Check(c.t, err)
	return out
}

// call makes a call of the API, with no client in between that a later commit might change.
func (c *cluster) call(method, path, body string, header ...string) *client.Response {
	c.t.Helper()
	resp, err := c.Client(0).Do(c.t.Context(), method, path, rig.Header(append(header, "Torpor-Wait: 2m")...), strings.NewReader(body))
	rig.Check(c.t, err)
	return resp
}

// ok is call for one that must succeed. It decodes the answer into out, unless that is nil.
func (c *cluster) ok(method, path, body string, out any, header ...string) *client.Response {
	c.t.Helper()
	resp := c.call(method, path, body, header...)
	if resp.Status/100 != 2 {
		c.t.Fatalf("%s %s: %d %s", method, path, resp.Status, resp.Body)
	}
	if out != nil {
		rig.Check(c.t, json.Unmarshal(resp.Body, out))
	}
	return resp
}

func guest(id, path string) string { return "/v1/actors/" + id + "/http" + path }

func digest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// The server that needs a secret is on the loopback of the tests' own network namespace.
const serverHost, serverPort = "10.99.0.1", 8443

var server = net.JoinHostPort(serverHost, strconv.Itoa(serverPort))

func certificatePath() string { return filepath.Join(rig.Scratch(), "server.pem") }

// serveDigests starts an HTTPS server that answers with a digest of the key that it is given.
func serveDigests() error {
	if out, err := exec.Command("ip", "address", "add", serverHost+"/32", "dev", "lo").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	public, private, _ := ed25519.GenerateKey(nil)
	own := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(serverHost)}, NotAfter: time.Now().Add(24 * time.Hour)}
	signed, err := x509.CreateCertificate(rand.Reader, own, own, public, private)
	if err != nil {
		return err
	}
	l, err := tls.Listen("tcp", server, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{signed}, PrivateKey: private}}})
	if err != nil {
		return err
	}
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, digest([]byte(r.Header.Get("X-Api-Key"))))
	}))
	return os.WriteFile(certificatePath(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o600)
}
