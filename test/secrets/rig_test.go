// Package secrets tests egress headers with real programs in real sandboxes, against a TLS server on this machine.
// It needs root, and `make build base`.
package secrets

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// world is a cluster, and the server that its guests may reach. The server has two names. Only keyed gets a header.
type world struct {
	*rig.Cluster
	t            testing.TB
	ctx          context.Context
	keyed, plain string // These are HOST:PORT.
	// key is the value of the secret "model", which is what the server wants.
	key string
	// files is the folder that the server has under /files/, and root is the file of its certificate.
	files, root string
}

// newWorld starts a cluster with the template "keyed", whose actors send the secret "model" to w.keyed.
func newWorld(t testing.TB, nodes int) *world {
	dir := rig.TempDir(t)
	w := &world{t: t, ctx: rig.Context(t, 4*rig.Patience), key: "sk-" + rand.Text()}
	w.files = filepath.Join(dir, "files")
	w.root = filepath.Join(dir, "root.pem")
	w.serve()

	// The cluster gets an /etc/hosts of its own, in which both names are this machine.
	hosts := filepath.Join(dir, "hosts")
	rig.Check(t, os.WriteFile(hosts, []byte("127.0.0.1 localhost keyed.test plain.test\n"), 0o644))
	launcher := filepath.Join(dir, "torpor")
	script := fmt.Sprintf("#!/bin/sh\nexec unshare --mount sh -ec 'mount --bind %s /etc/hosts; exec \"$0\" \"$@\"' '%s' \"$@\"\n",
		hosts, rig.Program)
	rig.Check(t, os.WriteFile(launcher, []byte(script), 0o700))
	w.Cluster = rig.Start(t, localcluster.Options{
		Program: launcher,
		Nodes:   nodes,
		Workers: 4,
		Args:    []string{"--lease", "1m", "--node-memory", "3GiB", "--egress-roots", w.root},
	})

	w.torpor(w.key+"\n", "secret", "set", "model")
	w.torpor("", "template", "create", "keyed", "--base", "--warm", "--allow-egress", w.keyed, "--allow-egress", w.plain,
		"--egress-header", w.keyed+"=Authorization: Bearer ${secrets.model}")
	return w
}

// serve starts the server, with a certificate that signs itself.
func (w *world) serve() {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	rig.Check(w.t, err)
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "the real server"},
		DNSNames: []string{"keyed.test", "plain.test"},
		NotAfter: time.Now().Add(24 * time.Hour),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	rig.Check(w.t, err)
	rig.Check(w.t, os.WriteFile(w.root, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))

	server := httptest.NewUnstartedServer(w.handler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	w.t.Cleanup(server.Close)
	port := server.Listener.Addr().(*net.TCPAddr).Port
	w.keyed = fmt.Sprint("keyed.test:", port)
	w.plain = fmt.Sprint("plain.test:", port)
}

// digest is how the server shows which header it has got, without sending that back.
func digest(header string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(header))) }

func (w *world) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/digest", func(rw http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		io.WriteString(rw, digest(r.Header.Get("Authorization")))
	})
	mux.HandleFunc("/away", func(rw http.ResponseWriter, r *http.Request) {
		http.Redirect(rw, r, "https://"+w.plain+"/digest", http.StatusTemporaryRedirect)
	})
	mux.HandleFunc("/zeros", func(rw http.ResponseWriter, r *http.Request) {
		rw.Header().Set("Connection", "close")
		zeros := make([]byte, 1<<20)
		for range 64 {
			rw.Write(zeros)
		}
	})
	mux.HandleFunc("/events", func(rw http.ResponseWriter, r *http.Request) {
		io.WriteString(rw, "data: first\n")
		http.NewResponseController(rw).Flush()
		<-r.Context().Done() // The response never ends, so a proxy that buffers shows nothing.
	})
	mux.HandleFunc("/socket", func(rw http.ResponseWriter, r *http.Request) {
		socket, err := websocket.Accept(rw, r, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow()
		if kind, message, err := socket.Read(r.Context()); err == nil {
			socket.Write(r.Context(), kind, fmt.Appendf(message, " %s", digest(r.Header.Get("Authorization"))))
			socket.Close(websocket.StatusNormalClosure, "")
		}
	})
	files := http.StripPrefix("/files/", http.FileServer(http.Dir(w.files)))
	mux.HandleFunc("/files/", func(rw http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer "+w.key {
			http.Error(rw, "wrong key", http.StatusForbidden)
			return
		}
		files.ServeHTTP(rw, r)
	})
	return mux
}

// torpor runs a client command as the admin, and returns its output.
func (w *world) torpor(stdin string, args ...string) string {
	w.t.Helper()
	cmd := exec.CommandContext(w.ctx, rig.Program, args...)
	cmd.Env = append(os.Environ(), rig.ClientEnv(w.Info())...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		w.t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

func (w *world) admin() *client.Client { return w.Client(0) }

// sh returns what a script that succeeds prints in an actor. $KEYED and $PLAIN are the server's two URLs.
func (w *world) sh(t testing.TB, id, script string) string {
	t.Helper()
	script = fmt.Sprintf("set -e; export KEYED=https://%s PLAIN=https://%s\n%s", w.keyed, w.plain, script)
	var out bytes.Buffer
	guest := agent.New(w.admin(), id)
	guest.User = "root"
	end, err := guest.Run(w.ctx, agent.Config{Cmd: "bash", Args: []string{"-c", script}}, nil, &out, &out)
	if err != nil || end.ExitCode != 0 {
		t.Fatalf("%s: %v, %+v: %s", script, err, end, &out)
	}
	return strings.TrimSpace(out.String())
}

// wantHeader checks which Authorization the server gets from an actor's curl.
func (w *world) wantHeader(t testing.TB, id, header string) {
	t.Helper()
	rig.Equal(t, "the header that "+id+" sends", w.sh(t, id, "curl -sS $KEYED/digest"), digest(header))
}
