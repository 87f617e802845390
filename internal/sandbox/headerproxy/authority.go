package headerproxy

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"math/big"
	"net"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// authorityName is the subject of the authority's certificate. Package unpack knows its hash, so it must not change.
	authorityName = "Torpor egress authority"
	// cachedCertificates bounds the cache, since a guest can make up names under a wildcard without end.
	cachedCertificates = 1024
)

// Certificates are valid at all times that matter, so that a guest can sleep for years, or have a wrong clock.
var (
	notBefore = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	notAfter  = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
)

// Authority signs the certificates that a node shows to its guests. Only guests trust it, and it signs nothing else.
// Its keys are on the curve P-256, which more TLS libraries accept than Ed25519.
type Authority struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	// serverKey is the key of every certificate that this process issues. It never leaves the process.
	serverKey *ecdsa.PrivateKey
	issued    *lru.Cache[string, *tls.Certificate]
}

// NewAuthority returns the authority that follows from a seed. So all nodes have the same one, and none has to store it.
func NewAuthority(seed [32]byte) (*Authority, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	for err != nil { // One seed in four billion is not below the order of the curve.
		seed = sha256.Sum256(seed[:])
		key, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	}
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: authorityName},
		NotBefore:             notBefore,
		NotAfter:              notAfter,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), deterministic{key})
	if err != nil {
		return nil, err
	}
	a := &Authority{key: key}
	if a.certificate, err = x509.ParseCertificate(der); err != nil {
		return nil, err
	}
	if a.serverKey, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, err
	}
	a.issued, err = lru.New[string, *tls.Certificate](cachedCertificates)
	return a, err
}

// deterministic signs as RFC 6979 says, so that the authority's certificate has the same bytes on every node.
type deterministic struct{ crypto.Signer }

func (d deterministic) Sign(_ io.Reader, digest []byte, opts crypto.SignerOpts) ([]byte, error) {
	return d.Signer.Sign(nil, digest, opts)
}

// PEM returns the certificate that guests must trust.
func (a *Authority) PEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.certificate.Raw})
}

// issue returns a certificate for a name or an address.
func (a *Authority) issue(host string) (*tls.Certificate, error) {
	if cached, ok := a.issued.Get(host); ok {
		return cached, nil
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"Torpor"}},
		NotBefore:             notBefore,
		NotAfter:              notAfter,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.certificate, a.serverKey.Public(), a.key)
	if err != nil {
		return nil, err
	}
	certificate := &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: a.serverKey}
	a.issued.Add(host, certificate)
	return certificate, nil
}
