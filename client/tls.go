package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"

	"github.com/torpor-dev/torpor/internal/support/textfile"
)

// TrustFile has the client trust the authorities in a PEM file, in place of the system's. Call it before the first request.
func (c *Client) TrustFile(path string) error {
	transport, ok := c.HTTP.Transport.(*http.Transport)
	if !ok {
		return errors.New("the client has a transport of your own: set its TLSClientConfig")
	}
	text, err := textfile.Read(path)
	if err != nil {
		return fmt.Errorf("read the authorities to trust: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return fmt.Errorf("%s has no certificate in PEM", path)
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	return nil
}
