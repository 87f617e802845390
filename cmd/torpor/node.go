//go:build linux

package main

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/sandbox/headerproxy"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/stopsignal"
	"github.com/torpor-dev/torpor/internal/support/textfile"
)

func init() { register("", nodeCommand) }

func nodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node --dir DIR --join HOST[:PORT]",
		Short: "Run a node, which routes requests and hosts workers",
		Long: `Run a node, which routes requests and hosts workers.

Without --join it stands alone, with its own registry and store under --dir.
SIGINT or SIGTERM drains it, with 30 s for streams, and stops it once every actor is saved.
If a guest hangs or cannot be saved, the log names it, and a second signal ends the wait.`,
		Args: takes(0),
	}
	var cfg daemon.Config
	role := roleFlags(cmd)
	address := addressFlags(cmd, 7450, "port for other nodes")
	checkListen := listenFlags(cmd.Flags(), &cfg)
	cmd.Flags().StringSliceVar(&cfg.Without, "without", nil,
		"the `NAME` of a store server that is lost for good; what only it has is lost, if the registry or another server is old")
	cmd.Flags().IntVar(&cfg.LocalNodes, "local-nodes", 0, "how many nodes share this machine's processors")
	cmd.Flags().MarkHidden("local-nodes")
	nodeFlags(cmd.Flags(), &cfg)
	joinFile := addJoinFileFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		stopping, giveUp := stopsignal.Notify(cmd.Context())
		cmd.SetContext(stopping)
		cfg.GiveUp = giveUp
		if err := checkNodeFlags(&cfg); err != nil {
			return err
		}
		if err := checkListen(); err != nil {
			return err
		}
		if err := role.begin(); err != nil {
			return err
		}
		if err := address.resolve(); err != nil {
			return err
		}
		if err := daemon.Check(role.bin); err != nil {
			return err
		}
		if role.clusterDir == "" {
			undo := prioritize(role.dir, role.log)
			defer undo()
		}
		if len(address.join) == 0 && cfg.Store == "" {
			cfg.Store = filepath.Join(role.dir, "store")
		}
		if len(address.join) > 0 {
			file, err := joinFile.read()
			if err != nil {
				return err
			}
			cfg.Cluster = file.Cluster
		}
		cfg.Name = role.name
		cfg.Dir = role.dir
		cfg.Keys = role.keys
		cfg.Bin = role.bin
		cfg.Log = role.log
		cfg.Machine = address.machine
		cfg.Registry = address.join
		cfg.PeerListen = address.addr()
		cfg.PeerAddr = address.addr()
		stopTracing, err := role.startTracing(cmd.Context())
		if err != nil {
			return err
		}
		defer stopTracing()
		return unlessStopped(cmd, daemon.Run(cmd.Context(), cfg))
	}
	return cmd
}

// nodeFlags adds the flags that `torpor up` shares with `torpor node`.
func nodeFlags(flags *pflag.FlagSet, cfg *daemon.Config) {
	cfg.Memory = 8 << 30
	cfg.Cache = 20 << 30
	routerFlags(flags, cfg)
	flags.IntVar(&cfg.Workers, "workers", 8, "how many actors a node runs at once")
	flags.Var((*size)(&cfg.Memory), "node-memory", "all the RAM that a node may hold for actors, running or not")
	flags.Var((*size)(&cfg.Cache), "node-cache", "size of a node's disk cache")
	flags.DurationVar(&cfg.CheckpointEvery, "checkpoint-every", 10*time.Second, "how long acknowledged work may go unsaved")
	flags.BoolVar(&cfg.DirectReads, "direct-reads", true, "read the files of a store server on the same machine, rather than ask it")
	flags.BoolVar(&cfg.ShareTemplates, "share-templates", true, "hold the files and memory that actors have in common once; see SECURITY.md")
	// --deny-egress keeps guests from addresses of the cluster that are on no interface. It is empty because a node cannot find those
	// itself. Set it on a machine behind NAT. It has no gain to measure. See journal/egress.md.
	flags.StringSliceVar(&cfg.DenyEgress, "deny-egress", nil,
		"an `ADDRESS[/BITS]` that guests reach only if their template names that very host, such as one that NAT gives this machine")
	// --egress-roots lets secrets go to servers that have private certificates. It is empty because each authority in it could pose as
	// any such server. Set it for a company's own hosts. It has no gain to measure. See journal/secrets.md.
	flags.StringVar(&cfg.EgressRoots, "egress-roots", "",
		"a PEM `file` of private authorities to trust, besides this machine's, for the servers that get egress headers")
	// --hurry makes a short fault test meet the races of the store's upkeep. It is off because that work then competes with wakes all
	// the time. Turn it on only in tests. Its gain was not measured: journal/verify.md lists the runs that used it.
	flags.BoolVar(&cfg.Hurry, "hurry", false, "for fault tests: collect, scrub, vacuum and repair with hardly a rest")
	flags.MarkHidden("hurry")
	flags.DurationVar(&cfg.ColdAfter, "cold-after", 72*time.Hour, "how long an actor sleeps before it is cold; 0 means for ever")
}

// listenFlags adds the flags of the API's address, and returns their check.
func listenFlags(flags *pflag.FlagSet, cfg *daemon.Config) (check func() error) {
	flags.StringVar(&cfg.Listen, "listen", "127.0.0.1:7420", "`HOST:PORT` of the HTTP API")
	// --tls-ends-elsewhere lets the API serve plain HTTP off loopback. It is off because tokens would cross the network in the clear.
	// Turn it on behind a proxy that ends TLS. It has no gain to measure. See journal/bugs/NEW-753.md.
	tlsEndsElsewhere := flags.Bool("tls-ends-elsewhere", false, "serve plain HTTP off loopback, since a proxy in front ends TLS")
	return func() error { return checkPlainHTTP(*cfg, *tlsEndsElsewhere) }
}

// routerFlags adds those of nodeFlags that `torpor router` has too.
func routerFlags(flags *pflag.FlagSet, cfg *daemon.Config) {
	flags.DurationVar(&cfg.Lease, "lease", 5*time.Second, "the longest that a silent node keeps its actors")
	// --trusted-proxies lets a preview learn its visitors' addresses and scheme from a proxy in front. It is empty because any other
	// caller could claim what it liked. Give it behind a proxy. See journal/previews.md.
	flags.IPNetSliceVar(&cfg.TrustedProxies, "trusted-proxies", nil,
		"`ranges`, such as 10.0.0.0/24, of the proxies whose X-Forwarded-For and X-Forwarded-Proto E2B's previews get")
	flags.BoolVar(&cfg.E2BBackground, "e2b-background", true, "let new E2B sandboxes go on with their work while no call is open")
	tlsFlags(flags, cfg)
	flags.DurationVar(&cfg.Stall, "stall", 0, "for tests: how long a client may stall")
	flags.MarkHidden("stall")
	flags.StringVar(&cfg.Store, "store", "", "a `folder` or s3://BUCKET that all nodes share, instead of store servers")
	// --cold-store keeps a long sleeper in one copy's bytes, and not in three. It is empty because it needs a bucket. Set it when
	// most actors sleep for days, and their first wake may take a little longer. See journal/cold-tier.md.
	flags.StringVar(&cfg.ColdStore, "cold-store", "", "the `s3://BUCKET` to which cold actors move; without it they are only compacted")
}

// tlsFlags adds those of routerFlags that `torpor front` has too.
func tlsFlags(flags *pflag.FlagSet, cfg *daemon.Config) {
	// --tls-cert hides clients' tokens and data from the network. It is off because it needs a certificate. Turn it on whenever
	// clients come from another machine, unless a proxy ends TLS. It has no gain to measure. See journal/front-door.md.
	flags.StringVar(&cfg.TLSCert, "tls-cert", "",
		"serve HTTPS with the certificate chain in this PEM `file`, which is read again when it changes")
	flags.StringVar(&cfg.TLSKey, "tls-key", "", "the PEM `file` of its key")
}

// checkNodeFlags checks the flags that nodeFlags added, and makes their paths absolute.
func checkNodeFlags(cfg *daemon.Config) (err error) {
	for _, text := range cfg.DenyEgress {
		if _, err := network.ParseRange(text); err != nil {
			return fmt.Errorf("--deny-egress takes an address or a range, such as 203.0.113.0/24, and not %q", text)
		}
	}
	if _, err := headerproxy.LoadRoots(cfg.EgressRoots); err != nil {
		return fmt.Errorf("--egress-roots: %w", err)
	}
	if cfg.EgressRoots != "" {
		if cfg.EgressRoots, err = filepath.Abs(cfg.EgressRoots); err != nil {
			return err
		}
	}
	switch {
	case cfg.Workers < 1:
		return errors.New("--workers must be at least 1")
	case cfg.CheckpointEvery <= 0:
		return errors.New("--checkpoint-every must be above zero, such as 10s")
	case cfg.ColdAfter < 0:
		return errors.New("--cold-after must be a time such as 72h, or 0 for never")
	}
	return checkRouterFlags(cfg)
}

// checkRouterFlags is checkNodeFlags for the flags that routerFlags added.
func checkRouterFlags(cfg *daemon.Config) (err error) {
	if err := checkTLSFlags(cfg); err != nil {
		return err
	}
	if isBucketURL(cfg.ColdStore) {
		if _, err := store.NewS3Folder(cfg.ColdStore, ""); err != nil {
			return fmt.Errorf("--cold-store: %w", err)
		}
	}
	switch {
	case cfg.Lease < 2*time.Second:
		return errors.New("--lease must be at least 2s, to outlast an election in the registry")
	case cfg.ColdStore != "" && !isBucketURL(cfg.ColdStore):
		return errors.New("--cold-store must be s3://BUCKET[/PREFIX], with any credentials in the usual AWS variables or files")
	case strings.Contains(cfg.Store, "://"):
		if !isBucketURL(cfg.Store) {
			return errors.New("--store must be a folder or s3://BUCKET, with any credentials in the usual AWS variables or files")
		}
	case cfg.Store != "":
		cfg.Store, err = filepath.Abs(cfg.Store)
	}
	return err
}

func isBucketURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && u.Scheme == "s3" && u.Host != "" && u.User == nil
}

// checkTLSFlags checks that the certificate and its key can be loaded, and makes their paths absolute.
func checkTLSFlags(cfg *daemon.Config) (err error) {
	if (cfg.TLSCert == "") != (cfg.TLSKey == "") {
		return errors.New("give both --tls-cert and --tls-key, or neither")
	}
	if cfg.TLSCert == "" {
		return nil
	}
	if _, err := textfile.KeyPair(cfg.TLSCert, cfg.TLSKey); err != nil {
		return fmt.Errorf("--tls-cert and --tls-key must be a certificate and its key, in PEM: %w", err)
	}
	if cfg.TLSCert, err = filepath.Abs(cfg.TLSCert); err == nil {
		cfg.TLSKey, err = filepath.Abs(cfg.TLSKey)
	}
	return err
}
