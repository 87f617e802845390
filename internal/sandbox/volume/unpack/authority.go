package unpack

import (
	"archive/tar"
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// authorityFile is where update-ca-certificates looks, so the certificate survives a run of that.
	authorityFile = "/usr/local/share/ca-certificates/torpor-egress.crt"
	// authorityByHash is where OpenSSL looks if it has no bundle. The name is the hash of the certificate's subject.
	authorityByHash = "/etc/ssl/certs/ca9f4671.0"
	// nodeVariable names certificates that Node trusts besides its own. Only Debian's own Node reads the system's bundle.
	nodeVariable = "NODE_EXTRA_CA_CERTS"
)

var (
	// bundles are where Debian and Alpine, Red Hat, SUSE and some others keep all the certificates that they trust.
	bundles = []string{
		"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem",
	}
	// bundleVariables have programs use the system's bundle in place of their own. Python's httpx, requests and pip need them.
	bundleVariables = []string{"SSL_CERT_FILE", "REQUESTS_CA_BUNDLE"}
)

// Authority has the programs in root trust one more certificate, which is in PEM. It distrusts the tree as Tar does.
//
// It returns env with the variables that Python needs. One that env has already is kept, and the file that it names
// gets the certificate.
func Authority(ctx context.Context, root *os.File, certificate []byte, env []string) ([]string, error) {
	u := &unpacker{ctx: ctx, tree: tree{int(root.Fd())}, buf: make([]byte, 32<<10)}
	write := func(name string) error {
		header := &tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(certificate)), ModTime: time.Now()}
		return u.add(header, bytes.NewReader(certificate))
	}
	if err := write(authorityFile); err != nil {
		return nil, err
	}
	wanted := map[string]string{}
	for _, bundle := range slices.Backward(bundles) {
		found, err := u.addToBundle(bundle, certificate)
		if err != nil {
			return nil, err
		}
		// Without a bundle these variables stay unset, since a program would then trust no public server.
		if found {
			for _, name := range bundleVariables {
				wanted[name] = bundle
			}
		}
	}
	if u.readText(bundles[0]) != "" {
		if err := write(authorityByHash); err != nil {
			return nil, err
		}
	}

	env = slices.Clone(env)
	for _, name := range append([]string{nodeVariable}, bundleVariables...) {
		if file, isSet := lookUp(env, name); isSet {
			if _, err := u.addToBundle(file, certificate); err != nil {
				return nil, err
			}
		} else if wanted[name] != "" {
			env = append(env, name+"="+wanted[name])
		}
	}
	return env, nil
}

// AuthorityForNode returns env with the variable that has Node trust what Authority has added. Authority
// does not set it for every guest, because it makes each start of Node 20 take 55 ms in place of 31.
func AuthorityForNode(env []string) []string {
	if _, isSet := lookUp(env, nodeVariable); isSet {
		return env
	}
	return append(slices.Clip(env), nodeVariable+"="+authorityFile)
}

func lookUp(env []string, name string) (value string, isSet bool) {
	for _, pair := range env {
		if value, ok := strings.CutPrefix(pair, name+"="); ok {
			return value, true
		}
	}
	return "", false
}

// addToBundle appends a certificate to a file of them, unless it is there. It reports whether there is such a file.
func (t tree) addToBundle(name string, certificate []byte) (found bool, err error) {
	text := t.readText(name)
	if !strings.Contains(text, "-----BEGIN CERTIFICATE-----") {
		return false, nil
	}
	if strings.Contains(text, string(certificate)) {
		return true, nil
	}
	fd, err := t.open(name, unix.O_WRONLY|unix.O_APPEND)
	if err != nil {
		return true, explain(name, err)
	}
	f := os.NewFile(uintptr(fd), name)
	defer f.Close()
	_, err = f.WriteString("\n" + string(certificate))
	return true, err
}
