package main

import (
	"errors"
	"fmt"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/enrol"
	"github.com/torpor-dev/torpor/internal/store/seaweed"
	"github.com/torpor-dev/torpor/internal/wire"
)

func init() { register("", storeCommand) }

func storeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "store --dir DIR --join HOST[:PORT]",
		Short: "Run a server of the store, which keeps checkpoints",
		Args:  takes(0),
	}
	role, place := roleFlags(cmd), placeFlags(cmd, storePort, fmt.Sprintf("the first of its %d ports", seaweed.Ports))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(place.join) == 0 {
			return errors.New("give --join, the address of a registry member")
		}
		if err := role.begin(); err != nil {
			return err
		}
		if err := place.settle(); err != nil {
			return err
		}
		log := role.log
		dir, err := filepath.Abs(role.dir)
		if err != nil {
			return err
		}
		server := actor.StoreServer{Name: role.name, Addr: place.addr(), Machine: place.machine, Dir: dir, Addresses: wire.OwnAddresses()}
		if err := enrol.Store(cmd.Context(), server, role.dir, place.join, role.keys, log); err != nil {
			return unlessStopped(cmd, err)
		}
		if err := role.lock.KeepAcrossExec(); err != nil {
			return err
		}
		// From here a signal must end the process, or the program that it becomes would never hear of it.
		signal.Reset(syscall.SIGINT, syscall.SIGTERM)
		if cmd.Context().Err() != nil {
			return nil
		}
		return seaweed.Exec(seaweed.Config{
			Name: role.name, Dir: role.dir, Bin: role.bin, Host: place.host, Port: place.port, Keys: role.keys, Log: log,
		})
	}
	return cmd
}
