package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	_ "net/http/pprof" // The members serve profiles beside their metrics.
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/test/fleet/standin"
)

const (
	// The fleet has a network to itself, so nobody else has these ports, or can use this secret.
	secret = "only for the fleet's own network"

	// Each of these is the first of a range of ports. See addr.
	memberPorts     = 7000
	memberPeerPorts = 7100
	metricsPorts    = 7200
	storePorts      = 7300
	apiPorts        = 10000
	nodePeerPorts   = 20000

	members   = 3
	leaseTime = 5 * time.Second
	// guestsInRAM is how many guests fit in a node's RAM. With a thousand nodes, that is a fifth of 40,000 active actors.
	guestsInRAM = 8
)

// addr returns the address of the ith process, in the range that begins at the port ports.
func addr(ports, i int) string { return fmt.Sprintf("%s:%d", host(), ports+i) }

func memberAddrs() (addrs []string) {
	for i := range members {
		addrs = append(addrs, addr(memberPorts, i))
	}
	return addrs
}

// workersOf returns a node's number of workers. A thousand nodes have 1,500.
func workersOf(node int) int { return 1 + node%2 }

func newLog(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})).With("from", name)
}

// runNode is `torpor node` with its default lease and checkpoints.
// args are its number, the store's folder if there is one, how many streams it has room for, and its own folder.
func runNode(ctx context.Context, args []string) error {
	i, _ := strconv.Atoi(args[0])
	streams, _ := strconv.Atoi(args[2])
	keys, err := trust.New(secret)
	if err != nil {
		return err
	}
	name := fmt.Sprint("node-", i)
	return daemon.Run(ctx, daemon.Config{
		Name:            name,
		Machine:         name,
		Keys:            keys,
		Log:             newLog(name),
		Registry:        memberAddrs(),
		Dir:             args[3],
		Store:           args[1],
		Listen:          addr(apiPorts, i),
		PeerListen:      addr(nodePeerPorts, i),
		PeerAddr:        addr(nodePeerPorts, i),
		Workers:         workersOf(i) + streams,
		Memory:          int64(guestsInRAM+streams) * standin.Bytes * 8 / 7, // Eviction begins at 7/8 of the memory.
		CheckpointEvery: 10 * time.Second,
		Lease:           leaseTime,
		StandIn:         standin.New,
	})
}

// runMember is `torpor registry`, and also serves etcd's metrics. args are its number and the fleet's folder.
func runMember(ctx context.Context, args []string) error {
	i, _ := strconv.Atoi(args[0])
	keys, err := trust.New(secret)
	if err != nil {
		return err
	}
	name := fmt.Sprint("member-", i)
	peers := map[string]string{}
	for i := range members {
		peers[fmt.Sprint("member-", i)] = addr(memberPeerPorts, i)
	}
	m, err := server.Start(ctx, server.Config{
		Name:   name,
		Dir:    filepath.Join(args[1], name),
		Keys:   keys,
		Log:    newLog(name),
		Listen: addr(memberPorts, i),
		Peers:  peers,
	})
	if err != nil {
		return err
	}
	http.Handle("/metrics", promhttp.Handler())
	go http.ListenAndServe(addr(metricsPorts, i), nil)
	<-m.Done()
	return m.Close()
}
