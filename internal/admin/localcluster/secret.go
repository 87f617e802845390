package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
)

// newSecretPath returns the file that holds the next secret while a change is under way.
func newSecretPath(dir string) string { return SecretPath(dir) + ".new" }

// readOrMakeSecret returns the keys of the secret at path. If there is none, it first makes one and syncs it.
func readOrMakeSecret(path string) (*trust.Keys, error) {
	secret, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		secret = []byte(trust.NewSecret() + "\n")
		err = writeFile(path, secret)
	}
	if err != nil {
		return nil, err
	}
	keys, err := trust.New(strings.TrimSpace(string(secret)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// refuseUnfinishedChange keeps a cluster from starting while either of two secrets may be the one that opens its store.
func refuseUnfinishedChange(dir string) error {
	if _, err := os.Stat(newSecretPath(dir)); err == nil {
		return fmt.Errorf("a change of the secret was interrupted: finish it with `torpor secret change --dir %s`", dir)
	}
	return nil
}

// ChangeSecret gives the stopped cluster in cfg.Dir a new secret. It runs the cluster's store servers,
// under the old secret, while rewrap changes the store. It uses only cfg's Program, Dir, Check, Clean, HasMoved and Log.
//
// The new secret is synced before rewrap is called, and takes the old one's place afterwards.
// So if this is killed at any point, both secrets are still there, and the next call goes on with them.
// The old secret is then kept beside the new one, until the cluster has started.
func ChangeSecret(ctx context.Context, cfg Config, rewrap func(oldKeys, newKeys *trust.Keys) error) error {
	if _, err := LockDir(cfg.Dir); err != nil {
		return fmt.Errorf("%w\nThe cluster must be stopped before its secret is changed", err)
	}
	r := &run{Config: cfg, children: map[string]*child{}}
	if err := r.clearLastRun(); err != nil {
		return err
	}
	if _, err := os.Stat(SecretPath(r.Dir)); err != nil || !r.layout.Served {
		return fmt.Errorf("%s holds no cluster that has served, or no secret", r.Dir)
	}
	if r.layout.Growing { // The data is then in two stores, and a change would reach only one.
		return fmt.Errorf("the cluster's growth was interrupted: first finish it with `torpor up --dir %s`", r.Dir)
	}
	oldKeys, err := readOrMakeSecret(SecretPath(r.Dir))
	if err != nil {
		return err
	}

	var claims claims
	defer claims.releaseFrom(0)
	_, statErr := os.Stat(newSecretPath(r.Dir))
	err = r.startStores(ctx, &claims, statErr == nil)
	// The new secret keeps the cluster from starting, and only a start can mend a store server that does not come up here.
	var newKeys *trust.Keys
	if err == nil {
		newKeys, err = readOrMakeSecret(newSecretPath(r.Dir))
	}
	if err == nil {
		err = writeFile(newSecretPath(r.Dir), []byte(datakey.Succession(oldKeys, newKeys)))
	}
	if err == nil {
		err = rewrap(oldKeys, newKeys)
	}
	if err := errors.Join(err, r.stop()); err != nil {
		return err
	}
	if err := keepOldSecret(r.Dir); err != nil {
		return err
	}
	return renameDurably(newSecretPath(r.Dir), SecretPath(r.Dir))
}

// oldSecretPrefix begins the name of each file that holds an earlier secret.
const oldSecretPrefix = "secret.old-"

// keepOldSecret copies the secret that is about to be replaced. The store that was changed may have been only a copy,
// as when the real one's disk is not mounted, and then the old secret is the only one that opens the real store.
func keepOldSecret(dir string) error {
	secret, err := os.ReadFile(SecretPath(dir))
	if err != nil {
		return err
	}
	for n := 1; ; n++ {
		path := filepath.Join(dir, oldSecretPrefix+strconv.Itoa(n))
		_, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return writeFile(path, secret)
		}
		if err != nil {
			return err
		}
	}
}

// forgetOldSecrets deletes what keepOldSecret has kept.
//
// Preconditions: the cluster serves, which shows that its present secret opens its store.
func forgetOldSecrets(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		number, isOld := strings.CutPrefix(e.Name(), oldSecretPrefix)
		if n, _ := strconv.Atoi(number); isOld && 0 < n && n <= len(entries) { // Any other name is the operator's.
			err = errors.Join(err, os.Remove(filepath.Join(dir, e.Name())))
		}
	}
	return err
}

// startStores starts the store's servers at the addresses that they had, where they need no registry.
//
// A server that has lost its folder would wait for the registry, to enrol. No start can mend that once a change has begun,
// so a change that is being resumed runs it without. The next start enrols it, and repair fills it.
// A server whose folder has moved would wait too. It has its data, and so it always runs without.
func (r *run) startStores(ctx context.Context, claims *claims, resuming bool) error {
	stores := Info{Processes: r.processes}.Role(RoleStore)
	if len(stores) > 0 && r.layout.Subnet.IsValid() {
		if err := r.layout.assignSubnet(claims); err != nil {
			return err
		}
		if err := r.layout.makeNetwork(r.Dir); err != nil {
			return err
		}
	}
	for _, p := range stores {
		if p.Netns == "" {
			// Another program on this port would be taken for the server, until the server had failed to bind it.
			listener, err := net.Listen("tcp", p.Addr)
			if err != nil {
				return fmt.Errorf("start %s: %w", p.Name, err)
			}
			listener.Close()
		}
		if resuming || r.HasMoved(p.Dir) {
			p.Argv = append(slices.Clone(p.Argv), "--enrol=false")
		}
		c, err := p.start()
		if err != nil {
			return fmt.Errorf("start %s: %w", p.Name, err)
		}
		r.children[p.Name] = c
	}
	starting, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("gave up after %s", startTimeout))
	defer cancel()
	for _, p := range stores {
		if err := r.await(starting, p, func() bool { return p.serves(starting) }); err != nil {
			return err
		}
	}
	return nil
}
