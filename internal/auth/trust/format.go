package trust

import (
	"context"
	"crypto/tls"
	"strconv"
	"strings"
)

// formatLabel begins the organizational unit in a process's certificate, and is followed by its program's format.
// Each process makes its certificate as it starts. So any kind of server says which release runs now, and needs no call for that.
const formatLabel = "format "

// NameFormat has this process's certificate name its program's format.
//
// Preconditions: the keys have not been used yet.
func (k *Keys) NameFormat(format int) error { return k.issueOwn(formatLabel + strconv.Itoa(format)) }

// FormatAt returns the format of the program that serves at addr. It is 0 for one from before format 10.
func (k *Keys) FormatAt(ctx context.Context, addr string) (int, error) {
	conn, err := (&tls.Dialer{Config: k.TLS()}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	for _, unit := range conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Subject.OrganizationalUnit {
		if number, ok := strings.CutPrefix(unit, formatLabel); ok {
			return strconv.Atoi(number)
		}
	}
	return 0, nil
}
