package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"path/filepath"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/torpor-dev/torpor/internal/registry/heartbeat"
	"github.com/torpor-dev/torpor/internal/trust"
)

func urls(addr string) types.URLs { return types.URLs{url.URL{Scheme: "https", Host: addr}} }

func (m *Member) dataDir() string { return filepath.Join(m.cfg.Dir, "etcd") }

// etcdConfig describes a founder.
func (m *Member) etcdConfig() config.ServerConfig {
	log := newLogger(m.cfg.Log, m.logIsShort).WithOptions(zap.WithPanicHook(fullDiskHook{m}))
	c := config.ServerConfig{
		Name: m.cfg.Name, DataDir: m.dataDir(), ClientURLs: urls(m.cfg.Addr),
		NewCluster: true, InitialClusterToken: "torpor", InitialPeerURLsMap: types.URLsMap{},
		PreVote: true, InitialElectionTickAdvance: true, MaxLearners: len(m.cfg.Peers),

		SnapshotCount:     math.MaxUint64, // see tidy.snapshot
		MaxSnapFiles:      2,
		QuotaBackendBytes: 16 << 30, BackendFreelistType: bolt.FreelistMapType,
		MaxTxnOps: 128, MaxRequestBytes: 8 << 20, MaxConcurrentStreams: math.MaxUint32,

		WarningApplyDuration: time.Second, WarningUnaryRequestDuration: time.Minute,
		V2Deprecation: config.V2DeprDefault, ServerFeatureGate: features.NewDefaultServerFeatureGate(m.cfg.Name, log),
		Logger: log,
	}
	if m.peers == nil {
		// It must win an election before it serves, and has no rival. Nobody dials this address.
		c.TickMs, c.ElectionTicks, c.PeerURLs = 25, 3, urls("127.0.0.1:1")
		c.InitialPeerURLsMap[c.Name] = c.PeerURLs
		return c
	}
	c.TickMs, c.ElectionTicks, c.PeerURLs = 50, 14, urls(m.cfg.PeerAddr)
	for name, addr := range m.cfg.Peers {
		c.InitialPeerURLsMap[name] = urls(addr)
	}
	c.PeerTLSInfo = transport.TLSInfo{
		CertFile: m.files.Cert, KeyFile: m.files.Key, TrustedCAFile: m.files.CA,
		ServerName: trust.ServerName, MinVersion: tls.VersionTLS13, Logger: log,
	}
	return c
}

// serve runs one etcd server until it must stop, and says why.
func (m *Member) serve(ctx context.Context) error {
	cfg := m.etcdConfig()
	if m.peers != nil {
		defer m.peers.detach()
		if err := m.settle(ctx, &cfg); err != nil {
			return err
		}
		m.peers.voting.Store(true)
	}
	s, err := etcdserver.NewServer(cfg)
	if err != nil && !cfg.NewCluster {
		return fmt.Errorf("%w: %w", errRejoin, err)
	} else if err != nil {
		return err
	}
	if m.peers != nil {
		m.peers.cutAbsent(s)
		// The others must know that this disk has moved on before the member does anything that it could forget.
		if err := m.peers.announce(ctx); err != nil {
			s.PauseSending()
			s.Start() // or it cannot be stopped
			s.HardStop()
			return err
		}
	}
	s.Start()

	ctx, stop := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	defer func() {
		stop(nil)
		wg.Wait()
		handOver(s)
		s.HardStop()
	}()
	if m.peers != nil {
		m.peers.attach(s)
		wg.Go(func() { stop(m.peers.keepAnnouncing(ctx, s)) })
	}
	wg.Go(func() { stop(m.keepSpace(ctx, s)) })
	wg.Go(func() { heartbeat.Expire(ctx, s, func() bool { return s.Leader() == s.MemberID() }) })
	wg.Go(func() { stop(m.keepTidy(ctx, s)) })
	wg.Go(func() { stop(m.serveClients(ctx, s)) })

	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.StopNotify():
		if m.peers == nil {
			return errors.New("etcd has stopped")
		}
		// It stops by itself only when the others have removed it.
		return errors.Join(m.peers.condemn(), fmt.Errorf("%w: it has been removed", errRejoin))
	}
}

// handOver saves the others an election. etcd's own attempt takes 7 s if they are stopping too.
func handOver(s *etcdserver.EtcdServer) {
	tried := make(chan struct{})
	go func() {
		defer close(tried)
		_ = s.TryTransferLeadershipOnShutdown()
	}()
	select {
	case <-tried:
	case <-time.After(300 * time.Millisecond):
	}
}

// catchUp returns once s has all that is committed. etcd's own sign of that rests on one proposal, and is 6 s late if that is lost.
func catchUp(ctx context.Context, s *etcdserver.EtcdServer) error {
	for sleep(ctx, 5*time.Millisecond) {
		if s.Leader() == 0 {
			continue
		}
		try, cancel := context.WithTimeout(ctx, time.Second)
		_, err := s.Range(try, &pb.RangeRequest{Key: []byte{0}})
		if cancel(); err == nil {
			break
		}
	}
	return ctx.Err()
}

// clientListener returns a copy, because a server closes its listener, and the port must outlast it.
func (m *Member) clientListener() (net.Listener, error) {
	socket, err := m.clients.File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	return net.FileListener(socket)
}

func (m *Member) serveClients(ctx context.Context, s *etcdserver.EtcdServer) error {
	if err := catchUp(ctx, s); err != nil {
		return err
	}
	if err := m.promote(ctx, s); err != nil {
		return err
	}
	l, err := m.clientListener()
	if err != nil {
		return err
	}
	server := v3rpc.Server(s, nil, failAtElections(ctx, s), grpc.Creds(credentials.NewTLS(m.cfg.Keys.TLS())), grpc.WaitForHandlers(true),
		grpc.ConnectionTimeout(5*time.Second), grpc.ChainUnaryInterceptor(m.stamp(s)),
		grpc.NumStreamWorkers(256), // whose stacks have grown already
		// With windows that adapt, gRPC follows nearly every message with a ping.
		grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(16<<20))
	defer server.Stop()
	defer context.AfterFunc(ctx, server.Stop)()
	select {
	case <-m.serving:
	default:
		close(m.serving)
	}
	if m.peers != nil {
		var reporter sync.WaitGroup
		defer reporter.Wait()
		reporting, stop := context.WithCancel(ctx)
		defer stop()
		reporter.Go(func() { m.keepReportingLost(reporting) })
	}
	return server.Serve(l)
}
