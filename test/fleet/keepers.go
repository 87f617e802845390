package main

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/keeper"
)

const (
	// keepers stand in for those of the store servers. A real cluster has one for each node, and so each of its keepers has less to do.
	keepers     = 16
	keeperPorts = 7300
)

func keeperPlaces() (places []nodelog.Place) {
	for i := range keepers {
		name := fmt.Sprint("keeper-", i)
		places = append(places, nodelog.Place{Name: name, Machine: name, Addr: addr(keeperPorts, i)})
	}
	return places
}

func (f *fleet) startKeepers() error {
	for i := range keepers {
		cmd := self(context.Background(), "keeper", strconv.Itoa(i), f.store)
		cmd.Env = append(cmd.Env, "GOMAXPROCS=2")
		f.keepers = append(f.keepers, new(process))
		if err := f.start(f.keepers[i], cmd); err != nil {
			return err
		}
	}
	return nil
}

// runKeeper is the keeper of `torpor store`. args are its number and the store's folder.
func runKeeper(ctx context.Context, args []string) error {
	i, _ := strconv.Atoi(args[0])
	place := keeperPlaces()[i]
	keys, err := trust.New(secret)
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", place.Addr)
	if err != nil {
		return err
	}
	k := keeper.Start(keeper.Config{Name: place.Name, Dir: filepath.Join(args[1], place.Name), Log: newLog(place.Name)})
	defer nodelog.Host(k, l, keys.TLS())()
	<-ctx.Done()
	return nil
}

func (p period) describeKeepers() string {
	all, busiest := p.total(p.before.keepers, p.after.keepers)
	return fmt.Sprintf("  keepers: %.2f cores (most %.2f), %.0f MiB\n", all.cpu, busiest.cpu, busiest.memory)
}
