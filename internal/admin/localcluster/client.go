package localcluster

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"slices"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/support/textfile"
)

// certificate returns the file of a node's certificate, or "" if it speaks no TLS.
func (p Process) certificate() string {
	if i := slices.Index(p.Argv, "--tls-cert"); i >= 0 && i+1 < len(p.Argv) {
		return p.Argv[i+1]
	}
	return ""
}

// Client returns a new client of a node's router. The node's certificate need not
// be for its address here, so the client takes exactly the one in its file, and no other.
func (p Process) Client(token string) *client.Client {
	c := client.New(p.Router, token)
	file := p.certificate()
	if file == "" {
		return c
	}
	matchesFile := func(s tls.ConnectionState) error {
		text, err := textfile.Read(file)
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			if bytes.Equal(block.Bytes, s.PeerCertificates[0].Raw) {
				return nil
			}
		}
		if err == nil {
			err = fmt.Errorf("%s does not serve the certificate in %s", p.Router, file)
		}
		return err
	}
	c.HTTP.Transport.(*http.Transport).TLSClientConfig = &tls.Config{InsecureSkipVerify: true, VerifyConnection: matchesFile}
	return c
}
