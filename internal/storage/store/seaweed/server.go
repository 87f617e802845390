// Package seaweed runs one SeaweedFS server, and talks to it.
//
// Servers know nothing of each other. Each is a volume server with a master of
// its own in the same process, which does nothing but run one vacuum at a time.
// Each has the same fixed set of volumes, and a pack's name says where it is in
// them, so there is nothing to look up. Package replica makes the copies.
package seaweed

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// These are a server's ports, as offsets from the first. All of them demand a certificate of the cluster's.
const (
	portVolume = iota
	portVolumeRPC
	portMaster
	portMasterRPC

	// Ports is how many consecutive ports a server uses, from Config.Port on.
	Ports
)

// Config describes a store server. Its actor.StoreServer.Addr is Host:Port.
type Config struct {
	Name string
	Dir  string
	Bin  string // Bin is the folder that holds the weed program.
	Host string // Host is the address to listen on.
	Port int
	Keys *trust.Keys
	Log  *slog.Logger
}

// Exec replaces this process with the server. It returns only an error.
func Exec(cfg Config) error {
	cmd, err := Command(cfg)
	if err != nil {
		return err
	}
	lock := cmd.ExtraFiles[0]
	defer lock.Close()
	// The duplicate is not closed by exec, so the server holds the lock.
	if _, err := syscall.Dup(int(lock.Fd())); err != nil {
		return err
	}
	return fmt.Errorf("run %s: %w", cmd.Path, syscall.Exec(cmd.Path, cmd.Args, cmd.Env))
}

// Command readies cfg.Dir, and returns the command that serves it. Its one
// extra file is the lock on that folder; close it once the command has started.
func Command(cfg Config) (*exec.Cmd, error) {
	weed, err := Program(cfg.Bin)
	if err != nil {
		return nil, err
	}
	ip, err := Resolve(cfg.Host)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, err
	}
	if strings.Contains(dir, ",") {
		return nil, fmt.Errorf("SeaweedFS cannot use the folder %s: choose one with no comma in its path", dir)
	}
	lock, err := lockDir(dir)
	if err != nil {
		return nil, err
	}
	volumes := filepath.Join(dir, "volumes")
	run := filepath.Join(dir, "run")
	if err := errors.Join(removeBallast(volumes), prepareRun(run, cfg.Keys), prepareVolumes(volumes, cfg.Log)); err != nil {
		lock.Close()
		return nil, fmt.Errorf("prepare store server %s: %w", cfg.Name, err)
	}

	port := func(offset int) string { return strconv.Itoa(cfg.Port + offset) }
	cmd := exec.Command(weed, "-logtostderr", "-log_json", "-v=-1", "-config_dir="+run, "server",
		// The master and the volume server would meet at sockets in /tmp that are named by port alone, so two
		// servers in different network namespaces would mix them up. An address in brackets keeps them on TCP.
		"-ip=["+netip.AddrFrom16(ip.As16()).String()+"]", "-ip.bind="+ip.String(),
		"-volume.port="+port(portVolume), "-volume.port.grpc="+port(portVolumeRPC),
		"-master.port="+port(portMaster), "-master.port.grpc="+port(portMasterRPC),
		"-dir="+volumes, "-master.dir="+run, "-volume.max="+strconv.Itoa(lastBallast),
		"-master.peers=none", "-master.telemetry=false", "-disableHttp",
		"-master.garbageThreshold=2", // This means never, because package repair decides when to vacuum.
		"-volume.minFreeSpace=0",     // The server would check only once a minute, so its clients do.
		"-volume.readMode=local", "-volume.readBufferSizeMB=1", "-volume.fsyncBatchWait=0",
		"-volume.preStopSeconds=0", "-idleTimeout="+strconv.Itoa(int(2*idleTimeout.Seconds())),
	)
	// Nothing is inherited, because SeaweedFS takes settings, and an address for crash reports, from the environment.
	// Its heap is little but buffers for uploads, and collecting those less often saves a third of a put's CPU time.
	cmd.Env = []string{"HOME=" + run, "GOGC=400", "GOMEMLIMIT=2GiB"}
	cmd.Env = append(cmd.Env, "TORPOR_KEEPER_NAME="+cfg.Name, "TORPOR_KEEPER_DIR="+filepath.Join(dir, "keeper"))
	cmd.ExtraFiles = []*os.File{lock}
	return cmd, nil
}

// HasVolumes reports whether a server's folder has the volumes of an earlier start.
func HasVolumes(dir string) bool {
	found, _ := os.ReadDir(filepath.Join(dir, "volumes"))
	return slices.ContainsFunc(found, func(file os.DirEntry) bool { return filepath.Ext(file.Name()) == ".dat" })
}

// Program finds the server's program in the folder bin.
func Program(bin string) (string, error) {
	weed, err := exec.LookPath(filepath.Join(bin, "weed"))
	if err != nil {
		return "", fmt.Errorf("%w: run `make build`, and keep all of bin/ together", err)
	}
	return weed, nil
}

// RemoveSockets removes the sockets that the server at addr has left in /tmp. SeaweedFS always makes them, and nothing uses them.
func RemoveSockets(addr string) {
	if at, err := netip.ParseAddrPort(addr); err == nil {
		os.Remove(fmt.Sprintf("/tmp/seaweedfs-volume-grpc-%d.sock", at.Port()+portVolumeRPC))
		os.Remove(fmt.Sprintf("/tmp/seaweedfs-master-grpc-%d.sock", at.Port()+portMasterRPC))
	}
}

// Resolve returns the IP address of host, or the unspecified address if host is empty.
func Resolve(host string) (netip.Addr, error) {
	if host == "" {
		return netip.IPv4Unspecified(), nil
	}
	addr, err := net.ResolveIPAddr("ip", host)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("find the address to listen on: %w", err)
	}
	ip, _ := netip.AddrFromSlice(addr.IP)
	return ip.Unmap(), nil
}

// lockDir keeps a second server out of dir. It waits a little, because one that was just killed may still be dying.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for range 100 {
		if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return lock, nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	lock.Close()
	return nil, fmt.Errorf("another store server is using %s: %w", dir, err)
}

// prepareRun makes afresh the folder for credentials and the master's state, none of which is worth keeping.
func prepareRun(dir string, keys *trust.Keys) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	files, err := keys.WriteFiles(dir)
	if err != nil {
		return err
	}
	toml := fmt.Appendf(nil, "[grpc]\nca = %q\n", files.CA)
	for _, part := range []string{"grpc.master", "grpc.volume", "grpc.client", "https.master", "https.volume"} {
		toml = fmt.Appendf(toml, "[%s]\nca = %q\ncert = %q\nkey = %q\n", part, files.CA, files.Cert, files.Key)
	}
	return os.WriteFile(filepath.Join(dir, "security.toml"), toml, 0o600)
}
