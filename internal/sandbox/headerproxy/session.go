package headerproxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// These bound what one connection can make the node hold. A tenant can choose the server and the secrets too.
	// The network bounds the number of connections.
	maxRequestHeader  = 32 << 10
	maxRequestFields  = 128
	maxAddedHeaders   = 32 << 10
	maxResponseHeader = 32 << 10
	maxResponseFields = 256
)

// quiet is the log of net/http, whose messages can quote what a guest or a server has sent.
var quiet = log.New(io.Discard, "", 0)

// session is one connection of the guest's, and the one to the server that goes with it.
type session struct {
	proxy      *Proxy
	host, port string
	headers    []actor.EgressHeader
	// reading is the interceptor's.
	reading chan struct{}

	guest              *tls.Conn
	guestClosedItsSide atomic.Bool
	// server is nil if it is not trusted, and distrust then says why. That is text, since the error holds the certificates.
	server   *http.ClientConn
	distrust string
	// conn is server's connection, and ctx is the context of run.
	conn *serverConn
	ctx  context.Context

	// ended is closed when net/http has finished with the guest's connection.
	ended chan struct{}

	mu           sync.Mutex
	busy         bool // busy is set from the start of a request until the end of its response.
	upgraded     bool // upgraded is set once the connection has become a WebSocket.
	serverClosed bool
}

// run serves the guest's requests until either side closes.
func (s *session) run(ctx context.Context, guest, server net.Conn) {
	s.ctx = ctx
	s.guest = tls.Server(guest, &tls.Config{
		GetCertificate:         s.certificate,
		NextProtos:             []string{"http/1.1", "http/1.0"},
		SessionTicketsDisabled: true,
	})
	if err := s.guest.HandshakeContext(ctx); err != nil {
		return
	}
	defer s.guest.Close()

	var err error
	s.server, err = s.connect(ctx, server)
	switch {
	case err == nil:
		defer s.server.Close()
		s.server.SetStateHook(s.noteServerState)
		s.noteServerState(s.server)
	case isDistrust(err):
		s.distrust = fmt.Sprintf("%.300v", err)
	default:
		return // The guest sees a closed connection, as it would without the proxy.
	}

	front := &http.Server{
		Handler:                      s,
		BaseContext:                  func(net.Listener) context.Context { return ctx },
		ConnState:                    s.noteGuestState,
		MaxHeaderBytes:               maxRequestHeader,
		MaxHeaderValueCount:          maxRequestFields,
		DisableGeneralOptionsHandler: true,
		ErrorLog:                     quiet,
	}
	conn := plainConn{s.guest, &s.guestClosedItsSide}
	_ = front.Serve(&singleListener{conn: conn}) // It returns once it has handed the connection to a goroutine.
	<-s.ended
}

// certificate refuses a guest that asks for another site than the one whose address it has connected to.
func (s *session) certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if hello.ServerName != "" && !sameHost(hello.ServerName, s.host) {
		return nil, errors.New("the guest asked for another site")
	}
	return s.proxy.Authority.issue(s.host)
}

// connect makes the client for the server's connection.
func (s *session) connect(ctx context.Context, server net.Conn) (*http.ClientConn, error) {
	secured, err := s.handshake(ctx, server)
	if err != nil {
		return nil, err
	}
	s.conn = &serverConn{Conn: secured}
	transport := &http.Transport{
		DialTLSContext:         func(context.Context, string, string) (net.Conn, error) { return s.conn, nil },
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxResponseHeader,
	}
	return transport.NewClientConn(ctx, "https", net.JoinHostPort(s.host, s.port))
}

// noteServerState passes on the server's close. Otherwise the guest would learn of it only when its next request failed.
func (s *session) noteServerState(server *http.ClientConn) {
	if server.Err() == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serverClosed = true
	s.closeIfDoneLocked()
}

func (s *session) noteGuestState(_ net.Conn, state http.ConnState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch state {
	case http.StateIdle:
		s.busy = false
		s.closeIfDoneLocked()
	case http.StateHijacked:
		s.upgraded = true
	case http.StateClosed:
		close(s.ended)
	}
}

// closeIfDoneLocked closes the guest's connection if the server has closed, and no response is on its way.
func (s *session) closeIfDoneLocked() {
	if s.serverClosed && !s.busy {
		go s.guest.Close() // A close writes to the guest, which may not be reading.
	}
}

// endIfUpgraded ends the session after a WebSocket, since net/http reports no close of a connection that it has given up.
func (s *session) endIfUpgraded() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.upgraded {
		close(s.ended)
	}
}

func (s *session) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	s.busy = true
	s.mu.Unlock()
	defer s.endIfUpgraded()

	added, watch, refused := s.admit(r)
	if refused != nil {
		s.proxy.Count(refused.outcome)
		refused.write(w)
		return
	}
	s.proxy.Count("sent")
	_ = http.NewResponseController(w).EnableFullDuplex() // A server may answer while the guest is still sending.
	w.Header()["Content-Type"] = nil                     // This keeps net/http from guessing one.
	r, end := s.outlastHalfClose(r)
	defer end()
	var sending *upload
	if r.ContentLength != 0 {
		sending, r = s.beginUpload(r)
	}
	socket := &webSocket{ResponseWriter: interimGuard{w, watch}, session: s}
	reverse := httputil.ReverseProxy{
		Rewrite:       func(p *httputil.ProxyRequest) { s.rewrite(p, added) },
		Transport:     s.server,
		FlushInterval: -1,
		ModifyResponse: func(resp *http.Response) error {
			err := cmp.Or(checkResponse(resp), watch.guard(resp))
			socket.follow(resp)
			if sending != nil {
				sending.follow(resp)
			}
			return err
		},
		// The guest sees a broken connection, as it would without the proxy. The error could quote the server, and so the secret.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		ErrorLog:     quiet,
	}
	whole := false
	defer func() {
		// An HTTP/1.0 guest gets no chunks, and would take a clean close for the end of the answer.
		if !whole && !r.ProtoAtLeast(1, 1) {
			s.resetGuest()
		}
	}()
	reverse.ServeHTTP(socket, r) // It panics if the answer is broken off.
	whole = true
}

// resetGuest ends the guest's connection with a reset, and without the alert by which TLS marks a clean end.
func (s *session) resetGuest() { abort(s.guest.NetConn()) }

// resetServer is resetGuest for the server's connection.
func (s *session) resetServer() { abort(s.conn.NetConn().(*handshakeConn).Conn) }

func abort(conn net.Conn) {
	if conn, ok := conn.(interface{ Abort() }); ok {
		conn.Abort()
	}
}

// checkResponse refuses a head that would take much memory for as long as its body lasts.
// It also tells net/http and the guest if the connection must close after this response.
func checkResponse(resp *http.Response) error {
	if len(resp.Header) > maxResponseFields {
		return errors.New("the response has too many headers")
	}
	if resp.StatusCode != http.StatusSwitchingProtocols && (resp.Close || resp.Request.Close) {
		resp.Header.Set("Connection", "close")
	}
	return nil
}

// singleListener accepts one connection, and then fails.
type singleListener struct {
	conn     net.Conn
	accepted bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.accepted {
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *singleListener) Close() error   { return nil }
func (l *singleListener) Addr() net.Addr { return l.conn.LocalAddr() }
