package trust

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
)

// resumed connects client to a new server that has the secret.
func resumed(t *testing.T, client *tls.Config, secret string) (bool, error) {
	keys, err := New(secret)
	if err != nil {
		t.Fatal(err)
	}
	l, err := tls.Listen("tcp", "127.0.0.1:0", keys.ResumingTLS())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		if conn, err := l.Accept(); err == nil {
			_, _ = io.WriteString(conn, "hello") // The client sees any failure.
			conn.Close()
		}
	}()
	plain, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn := tls.Client(plain, client)
	defer conn.Close()
	_, err = io.ReadAll(conn)
	return conn.ConnectionState().DidResume, err
}

func TestASessionIsResumedOnlyWithinItsCluster(t *testing.T) {
	secret := NewSecret()
	keys, err := New(secret)
	if err != nil {
		t.Fatal(err)
	}
	client := keys.ResumingTLS()
	for _, want := range []bool{false, true, true} {
		if got, err := resumed(t, client, secret); got != want || err != nil {
			t.Fatalf("resumed is %v, want %v: %v", got, want, err)
		}
	}
	if _, err := resumed(t, client, NewSecret()); err == nil {
		t.Error("it connected to another cluster")
	}
}
