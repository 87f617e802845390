// Package trust derives all of a cluster's credentials from its one join secret.
package trust

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// ServerName is the name in the certificate of every process of a cluster. They all have the same rights, so a
// certificate proves knowledge of the secret and nothing more.
const ServerName = "torpor"

// minSecret is the length of the shortest join secret.
const minSecret = 16

// earlierMark comes before each item that the text of a secret carries for an earlier secret. Those are no part of the secret itself.
const earlierMark = "+earlier:"

// Keys are the credentials of one process.
type Keys struct {
	secret  []byte
	earlier []string
	ca      *x509.Certificate
	// own is this process's certificate, with its private key.
	own tls.Certificate
}

// NewSecret returns the join secret for a new cluster.
func NewSecret() string { return rand.Text() }

// New derives the cluster's certificate authority, and has it sign a fresh key.
func New(text string) (*Keys, error) {
	parts := strings.Split(text, earlierMark)
	secret := parts[0]
	if len(secret) < minSecret {
		return nil, errors.New("the join secret is too short: use at least 16 random characters")
	}
	k := &Keys{secret: []byte(secret), earlier: parts[1:]}
	caKey := k.authorityKey()
	ca := certificateTemplate("torpor cluster")
	ca.IsCA = true
	ca.KeyUsage = x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, ca, ca, caKey.Public(), caKey)
	if err != nil {
		return nil, err
	}
	if k.ca, err = x509.ParseCertificate(der); err != nil {
		return nil, err
	}
	return k, k.issueOwn()
}

func (k *Keys) authorityKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(k.Derive("certificate authority"))
}

// issueOwn gives this process a new certificate, which names the given organizational units.
func (k *Keys) issueOwn(units ...string) error {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	own := certificateTemplate(ServerName)
	own.Subject.OrganizationalUnit = units
	own.DNSNames = []string{ServerName}
	own.KeyUsage = x509.KeyUsageDigitalSignature
	own.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	der, err := x509.CreateCertificate(rand.Reader, own, k.ca, public, k.authorityKey())
	k.own = tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
	return err
}

// Secret returns the join secret, for a process that must hand it to its child.
func (k *Keys) Secret() string { return string(k.secret) }

// Earlier returns what the secret's text carries for the cluster's earlier secrets. Package datakey opens their backups with it.
func (k *Keys) Earlier() []string { return slices.Clone(k.earlier) }

// Text returns the line for the secret's file. It carries all of Earlier, and whatever that lacks of more.
func (k *Keys) Text(more ...string) string {
	parts := append([]string{k.Secret()}, k.earlier...)
	for _, item := range more {
		if !slices.Contains(parts, item) {
			parts = append(parts, item)
		}
	}
	return strings.Join(parts, earlierMark) + "\n"
}

// certificateTemplate returns one that is valid at all times, so that a wrong clock cannot lock a process out.
func certificateTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: name},
		BasicConstraintsValid: true,
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
	}
}

// Derive returns 32 secret bytes that all the processes of a cluster share, different for each purpose.
func (k *Keys) Derive(purpose string) []byte {
	key, err := hkdf.Key(sha256.New, k.secret, nil, purpose, 32)
	if err != nil {
		panic(err) // It fails only for a length that SHA-256 cannot give.
	}
	return key
}

// Token returns the admin's bearer token for the HTTP API. It does not reveal the secret.
func (k *Keys) Token() string { return base64.RawURLEncoding.EncodeToString(k.Derive("api token")) }

// TLS returns a configuration for mutual TLS, for clients and servers alike.
func (k *Keys) TLS() *tls.Config {
	pool := x509.NewCertPool()
	pool.AddCert(k.ca)
	return &tls.Config{
		Certificates: []tls.Certificate{k.own},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   ServerName,
		MinVersion:   tls.VersionTLS13,
	}
}

// ResumingTLS is TLS for a process that makes many short connections. A session with any process can be resumed with
// any other, which spares both sides the signatures.
func (k *Keys) ResumingTLS() *tls.Config {
	cfg := k.TLS()
	cfg.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	cfg.SetSessionTicketKeys([][32]byte{[32]byte(k.Derive("session tickets"))})
	return cfg
}

// Files are the paths of PEM files, for servers that read their credentials from disk.
type Files struct{ CA, Cert, Key string }

// WriteFiles writes this process's credentials into dir.
func (k *Keys) WriteFiles(dir string) (Files, error) {
	key, err := x509.MarshalPKCS8PrivateKey(k.own.PrivateKey)
	if err != nil {
		return Files{}, err
	}
	write := func(path, kind string, der []byte) error {
		return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
	}
	f := Files{filepath.Join(dir, "ca.pem"), filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")}
	return f, errors.Join(os.MkdirAll(dir, 0o700), write(f.CA, "CERTIFICATE", k.ca.Raw),
		write(f.Cert, "CERTIFICATE", k.own.Certificate[0]), write(f.Key, "PRIVATE KEY", key))
}
