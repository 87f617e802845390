//go:build linux

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/front"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
)

func init() { register("", frontCommand) }

func frontCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "front --cells FILE",
		Short: "Serve several clusters at one address, each tenant from its own",
		Long: `Serve several clusters, which are then called cells, at one address.

Each call goes to the cell that has its tenant. The front stores nothing, so run as many as you like.
FILE is {"cells": [{"name": "a", "routers": ["https://HOST:7420"], "token": "TOKEN"}]},
with a token from ` + "`torpor token create --read`" + ` in each cell.
SIGINT or SIGTERM stops it, with 30 s for the calls in progress.`,
		Example: "  torpor front --cells /etc/torpor/cells.json",
		Args:    takes(0),
	}
	flags := cmd.Flags()
	file := flags.String("cells", "", "the JSON `file` that lists the cells")
	var door daemon.Config
	checkListen := listenFlags(flags, &door)
	tlsFlags(flags, &door)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *file == "" {
			return usageError("give --cells")
		}
		cells, err := front.ReadCells(*file)
		if err := errors.Join(err, checkTLSFlags(&door), checkListen()); err != nil {
			return err
		}
		socket, err := listener.Socket(door.Listen)
		if err != nil {
			return err
		}
		log := newLog()
		log.Info("the front is listening", "address", socket.Addr().String(), "cells", len(cells))
		return front.Serve(cmd.Context(), socket, front.Config{Cells: cells, TLSCert: door.TLSCert, TLSKey: door.TLSKey, Log: log})
	}
	return cmd
}
