package client

import (
	"io"
	"net"
	"net/http"
	"testing"
)

func TestARetryingClientGoesRoundAHandshakeThatIsCut(t *testing.T) {
	cutting, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer cutting.Close()
	go func() {
		conn, err := cutting.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		conn.Write([]byte{22, 3, 3, 0, 100, 2}) // This is the beginning of a record of 100 bytes.
		conn.(*net.TCPConn).CloseWrite()
		io.Copy(io.Discard, conn)
	}()
	sound := serve(t, func(http.ResponseWriter, *http.Request) {})
	if err := New("https://"+cutting.Addr().String(), "token").Retrying(sound.URL).Healthy(t.Context()); err != nil {
		t.Error(err)
	}
}
