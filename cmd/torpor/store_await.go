//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/enroll"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func init() { register("store", storeAwaitCommand) }

// storeAwaitCommand is for systemd's ExecStartPost. `torpor store` execs SeaweedFS, which cannot tell systemd that it is ready.
func storeAwaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "await --dir DIR",
		Short: "Wait until the store server of this folder serves",
		Args:  takes(0),
	}
	dir := cmd.Flags().String("dir", "", "the server's `folder`")
	readSecret := secretFlag(cmd)
	cmd.MarkFlagRequired("dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		keys, err := readSecret()
		if err != nil {
			return err
		}
		serves := func() error {
			addr, err := enroll.Addr(*dir)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), 10*time.Second)
			defer cancel()
			return seaweed.Serves(ctx, addr, keys)
		}
		// systemd does not restart the server until this command has ended, so this command must notice if the server dies.
		server, _ := strconv.Atoi(os.Getenv("MAINPID"))
		for err = serves(); err != nil; err = serves() {
			if server > 0 && syscall.Kill(server, 0) == syscall.ESRCH {
				return errors.New("the server has ended")
			}
			if wait.Sleep(cmd.Context(), 100*time.Millisecond) != nil {
				return fmt.Errorf("the server does not serve yet: %w", err)
			}
		}
		return nil
	}
	return cmd
}
