//go:build linux

package main

import (
	"errors"
	"fmt"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/enroll"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

func init() { register("", storeCommand) }

func storeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "store --dir DIR --join HOST[:PORT]",
		Short: "Run a server of the store, which keeps checkpoints",
		Args:  takes(0),
	}
	role := roleFlags(cmd)
	address := addressFlags(cmd, storePort, fmt.Sprintf("the first of its %d ports", seaweed.Ports))
	joinFile := addJoinFileFlag(cmd)
	zone := cmd.Flags().String("zone", "", "`name` of this machine's rack or zone; the store then survives the loss of any one")
	enrols := cmd.Flags().Bool("enrol", true, "list a new server in the registry; `torpor secret change` and `torpor up` may turn this off")
	cmd.Flags().MarkHidden("enrol")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(address.join) == 0 {
			return errors.New("give --join, the address of a registry member")
		}
		if err := role.begin(); err != nil {
			return err
		}
		if err := address.resolve(); err != nil {
			return err
		}
		// Servers are told apart by their addresses, so one that was listed by a name could be counted twice.
		ip, err := seaweed.Resolve(address.host)
		if err != nil {
			return err
		}
		address.host = ip.String()
		log := role.log
		dir, err := filepath.Abs(role.dir)
		if err != nil {
			return err
		}
		server := actor.StoreServer{
			Name:      role.name,
			Addr:      address.addr(),
			Machine:   address.machine,
			Zone:      *zone,
			Dir:       dir,
			Addresses: network.OwnAddresses(),
		}
		if *enrols {
			file, err := joinFile.read()
			if err != nil {
				return err
			}
			if err := enroll.Store(cmd.Context(), server, role.dir, file.Names(role.name), address.join, role.keys, log); err != nil {
				return unlessStopped(cmd, err)
			}
			announcer := exec.Command("/proc/self/exe", "store", "announce")
			announcer.Args[0] = "torpor"
			if err := enroll.StartAnnouncer(announcer, server, address.join, role.keys); err != nil {
				return fmt.Errorf("start the server's announcer: %w", err)
			}
		}
		if err := role.lock.KeepAcrossExec(); err != nil {
			return err
		}
		// This process is about to exec the store server. A signal that was caught now would be lost, so it must end the process
		// instead.
		signal.Reset(syscall.SIGINT, syscall.SIGTERM)
		if cmd.Context().Err() != nil {
			return nil
		}
		return seaweed.Exec(seaweed.Config{
			Name: role.name,
			Dir:  role.dir,
			Bin:  role.bin,
			Host: address.host,
			Port: address.port,
			Keys: role.keys,
			Log:  log,
		})
	}
	return cmd
}
