package front

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/test/rig"
)

// certify writes a new certificate for 127.0.0.1, which is its own authority, and its key.
func certify(cert, key string) error {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: rig.NewName("router")},
		IsCA:                  true,
		BasicConstraintsValid: true,
		NotAfter:              time.Now().AddDate(1, 0, 0),
		IPAddresses:           []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(private)
	return errors.Join(err, os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o600),
		os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
}

func newCertificate() (cert, key string, err error) {
	cert = filepath.Join(rig.Scratch(), rig.NewName("cert"))
	return cert, cert + ".key", certify(cert, cert+".key")
}

// secure has one node, which speaks TLS. No test harms it.
var secure = rig.Once(func() (*testCluster, error) {
	cert, key, err := newCertificate()
	if err != nil {
		return nil, err
	}
	return startShared(1, "--tls-cert", cert, "--tls-key", key)
})

func TestAllOfTheAPIWorksOverTLS(t *testing.T) {
	t.Parallel()
	r := secure(t)
	if url := r.Info().Routers[0]; !strings.HasPrefix(url, "https://") {
		t.Errorf("the router is at %s", url)
	}
	id, c := r.actor(t, "secure"), r.admin(t)
	if got := expect(t, "200", c, "POST "+client.ActorPath(id, "x?size=5000000"), strings.Repeat("x", 5<<20)); len(got.Body) != 5000000 {
		t.Errorf("got %d bytes", len(got.Body))
	}
	token := r.token(t, client.Scope{Actor: id}, 0)
	awaitCut := streams(t, r, 0, token.Token, id)
	rig.Check(t, c.RevokeToken(t.Context(), token.ID))
	awaitCut()

	r.dialTCP(t, 0).write("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n").expect("400 bad_request").ends()
	outdated := &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11}
	if tls.Client(r.dialTCP(t, 0).Conn, outdated).Handshake() == nil {
		t.Error("it speaks TLS 1.1")
	}

	// A client of HTTP/1.0 must not be told, in TLS's words, that half an answer was all of it.
	w := r.dial(t, 0).write(strings.Replace(head("GET "+client.ActorPath(id, "events"), r.Info().Token), "HTTP/1.1", "HTTP/1.0", 1) + "\r\n")
	events, err := http.ReadResponse(w.in, nil)
	rig.Check(t, err)
	rig.Check(t, c.DeleteActor(t.Context(), id))
	if _, err := io.Copy(io.Discard, events.Body); err == nil {
		t.Error("the stream ended as if it were whole")
	}
}

func TestRenewalAndOrderOverTLS(t *testing.T) {
	t.Parallel()
	cert, key, err := newCertificate()
	rig.Check(t, err)
	r := own(t, 1, "--tls-cert", cert, "--tls-key", key, "--stall", "1h")
	id, token := r.actor(t, "order"), r.Info().Token

	t.Run("renewal", func(t *testing.T) {
		trusts := func(file string) bool {
			_, err := r.torpor(t, []string{"TORPOR_CA=" + file}, "actor", "show", id)
			if err != nil && !strings.Contains(err.Error(), "TORPOR_CA") {
				t.Fatal(err)
			}
			return err == nil
		}
		old := cert + ".old"
		rig.Check(t, os.Link(cert, old))
		open := r.dial(t, 0).write(head("GET /v1/nodes", token) + "\r\n").expect("200")
		next, nextKey, err := newCertificate()
		rig.Check(t, err)
		rig.Check(t, os.Rename(next, cert))
		if trusts("") || !trusts(old) || trusts(cert) {
			t.Error("half way through a renewal, it does not serve the old certificate")
		}
		rig.Check(t, os.Rename(nextKey, key))
		if trusts(old) || !trusts(cert) {
			t.Error("it does not serve the new certificate")
		}
		open.write(head("GET /v1/nodes", token) + "\r\n").expect("200")
	})

	t.Run("a frozen router keeps the order", func(t *testing.T) {
		r.dialTCP(t, 0)                                   // This sends no handshake.
		r.dialTCP(t, 0).write("\x16\x03\x01\x02\x00\x01") // This sends half a handshake.
		r.dial(t, 0).write("GET / HT")                    // This sends half a request. None of the three may hold up another client.
		var conns []*rawConn
		for range 10 {
			conns = append(conns, r.dial(t, 0))
		}
		expect(t, "200", r.admin(t), "POST /v1/actors/"+id+"/resume", "")
		r.Freeze(t, "node-1")
		defer r.Signal("node-1", syscall.SIGCONT)
		var want []string
		for _, i := range []int{9, 3, 7, 0, 5, 8, 1, 6, 2, 4} {
			want = append(want, fmt.Sprint(i))
			// The request comes in two TLS records.
			conns[i].write(head("POST "+client.ActorPath(id, fmt.Sprint(i)), token) + "Content-Length: 1\r\n\r\n").write("x")
			time.Sleep(2 * listener.OrderGap)
		}
		rig.Check(t, r.Signal("node-1", syscall.SIGCONT))
		for _, w := range conns {
			w.expect("200")
		}
		if got := r.notes(t, id); !slices.Equal(got, want) {
			t.Errorf("they ran as %v, want %v", got, want)
		}
	})

	t.Run("a wait counts from the arrival", func(t *testing.T) {
		w := r.dial(t, 0)
		r.Freeze(t, "node-1")
		defer r.Signal("node-1", syscall.SIGCONT)
		w.write(strings.Replace(head("POST "+client.ActorPath(id, "late"), token), patience.String(), "1s", 1) + "\r\n")
		time.Sleep(2 * time.Second)
		rig.Check(t, r.Signal("node-1", syscall.SIGCONT))
		w.expect("503 not_delivered")
	})
}
