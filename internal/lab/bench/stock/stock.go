// Package stock runs the actor that the benchmark compares Torpor with. It is in unpatched gVisor, and sleeps as one whole image.
//
// That is the design of Agent Substrate. Wherever we had a choice, it favours this actor: its sandbox
// is made ahead of time, its root file system is already unpacked, its image is staged in RAM
// and not checksummed, and it has no router and no registry.
package stock

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Config describes an actor.
type Config struct {
	Runsc   string    // Runsc is the path of the unpatched program.
	TempDir string    // TempDir holds a folder of the actor's until Close.
	Root    io.Reader // Root is a tar of the root file system.
	Command []string
	Port    int

	Store store.Store
	Owner actor.UID // Owner is the uid in the names of its objects. Nothing else may use it.
}

// Actor is one guest in stock gVisor. It is not safe for concurrent use. After Start, a cycle is Pause, Prepare, Wake.
type Actor struct {
	cfg     Config
	dir     string
	mounted bool
	box     *sandbox

	saves actor.Fence // saves counts the images, and keeps their objects' names apart.
	image []object    // image has the objects of the newest image.
}

// Start boots a guest, and returns once it listens.
func Start(ctx context.Context, cfg Config) (*Actor, error) {
	dir, err := os.MkdirTemp(cfg.TempDir, "torpor-peer-")
	if err != nil {
		return nil, err
	}
	a := &Actor{cfg: cfg, dir: dir}
	if err := a.boot(ctx); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (a *Actor) boot(ctx context.Context) error {
	root := filepath.Join(a.dir, "root")
	if err := errors.Join(os.Mkdir(root, 0o755), os.Mkdir(a.ram(), 0o700)); err != nil {
		return err
	}
	if err := unix.Mount("torpor-peer", a.ram(), "tmpfs", 0, "mode=700,huge=within_size"); err != nil {
		if err = unix.Mount("torpor-peer", a.ram(), "tmpfs", 0, "mode=700"); err != nil { // The kernel may have no huge pages.
			return fmt.Errorf("mount a tmpfs, which needs root: %w", err)
		}
	}
	a.mounted = true
	unpack := exec.CommandContext(ctx, "tar", "-x", "--numeric-owner", "-C", root)
	unpack.Stdin = a.cfg.Root
	if out, err := unpack.CombinedOutput(); err != nil {
		return fmt.Errorf("unpack the root file system: %w: %s", err, out)
	}
	if err := a.Prepare(ctx); err != nil {
		return err
	}
	if err := a.runsc(ctx, "start"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		conn, err := a.box.link.dial(ctx, a.cfg.Port)
		if err == nil {
			return conn.Close()
		} else if ctx.Err() != nil {
			return fmt.Errorf("wait for the guest to listen: %w", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (a *Actor) ram() string     { return filepath.Join(a.dir, "ram") }
func (a *Actor) staging() string { return filepath.Join(a.ram(), "image") }

func (a *Actor) clearStaging() error {
	return errors.Join(os.RemoveAll(a.staging()), os.Mkdir(a.staging(), 0o700))
}

// Post sends the guest JSON, on a new connection, and decodes its answer.
func (a *Actor) Post(ctx context.Context, path string, in, out any) error {
	body, _ := json.Marshal(in)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://guest"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	conn, err := a.box.link.dial(ctx, a.cfg.Port)
	if err != nil {
		return err
	}
	defer conn.Close()
	transport := http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return conn, nil },
	}
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: status %d: %.200s", path, resp.StatusCode, body)
	}
	return json.Unmarshal(body, out)
}

// Pause returns once the guest's whole image is in the store, with how long that took.
// To save room, and since nothing depends on this guest, it first deletes the last image.
func (a *Actor) Pause(ctx context.Context) (time.Duration, error) {
	if err := errors.Join(a.discard(ctx), a.clearStaging()); err != nil {
		return 0, err
	}
	start := time.Now()
	if err := a.runsc(ctx, "checkpoint", "--image-path", a.staging(), "--compression=none"); err != nil {
		return 0, err
	}
	err := a.upload(ctx)
	return time.Since(start), err
}

// Wake fetches the image and resumes the guest, whose pages go on loading meanwhile. It returns how long the fetch took.
func (a *Actor) Wake(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	if err := a.download(ctx); err != nil {
		return 0, err
	}
	fetch := time.Since(start)
	return fetch, a.runsc(ctx, "restore", "--bundle", a.dir, "--image-path", a.staging(), "--background", "--detach")
}

// Close removes the sandbox, the objects, the mount and the folder.
func (a *Actor) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	err := errors.Join(a.destroy(), a.discard(ctx))
	if a.mounted {
		err = errors.Join(err, unix.Unmount(a.ram(), unix.MNT_DETACH))
	}
	return errors.Join(err, os.RemoveAll(a.dir))
}
