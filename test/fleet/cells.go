package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/front"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
)

// With cells=N, each cell is a whole fleet with its own driver, loopback address and tenant, and every load goes through one front.
// The cells begin each step together, and the fault "cell" freezes the first one whole.
// The front has one processor, and each cell as many as if there were at least three cells, so that one cell compares with three.

const (
	// cellVariable has the number of a process's cell, from 1. It is not set in a fleet that is no cell.
	cellVariable = "TORPOR_FLEET_CELL"
	frontAddr    = "127.0.0.1:6000"
	// frontRouters is how many nodes of each cell the front knows.
	frontRouters = 4
	// atStep is the line with which a cell's driver asks to begin its next step.
	atStep = "at a step"
)

var ownCell, _ = strconv.Atoi(os.Getenv(cellVariable))

func hostOf(cell int) string { return fmt.Sprint("127.0.0.", 1+cell) }
func host() string           { return hostOf(ownCell) }
func nameOf(cell int) string { return fmt.Sprint("cell-", cell) }

// tenant returns the first word of the actors' names. It is a tenant's only in a cell.
func tenant() string {
	if ownCell == 0 {
		return "agent"
	}
	return fmt.Sprint("agent", ownCell)
}

// runCells runs the front, and a driver for each cell. args are cells=N, and the drivers' own.
func runCells(ctx context.Context, args []string) error {
	var count int
	if _, err := fmt.Sscanf(args[0], "cells=%d", &count); err != nil || count < 1 || count > 100 {
		return errors.New("give from 1 to 100 cells")
	}
	keys, err := trust.New(secret)
	if err := errors.Join(err, raiseLoopback()); err != nil {
		return err
	}
	socket, err := listener.Socket(frontAddr)
	if err != nil {
		return err
	}
	cpus, err := ownProcessors()
	if err != nil {
		return err
	}
	share := max(1, (len(cpus)-1)/max(count, 3))
	cfg := front.Config{Log: newLog("front")}
	var drivers []cellDriver
	ctx, stop := context.WithCancel(ctx)
	defer func() {
		stop()
		for _, d := range drivers {
			_ = d.Wait() // Any error has been reported.
		}
	}()
	for cell := 1; cell <= count; cell++ {
		listed := front.Cell{Name: nameOf(cell), Token: keys.Token()}
		for i := range frontRouters {
			listed.Routers = append(listed.Routers, fmt.Sprintf("http://%s:%d", hostOf(cell), apiPorts+i))
		}
		cfg.Cells = append(cfg.Cells, listed)
		var own []string
		for i := range share {
			own = append(own, cpus[(1+(cell-1)*share+i)%len(cpus)])
		}
		d, err := startCell(ctx, cell, strings.Join(own, ","), args[1:])
		if err != nil {
			return err
		}
		drivers = append(drivers, d)
	}
	if err := exec.Command("taskset", "-acp", cpus[0], strconv.Itoa(os.Getpid())).Run(); err != nil {
		return fmt.Errorf("give the front its processor: %w", err)
	}
	go front.Serve(ctx, socket, cfg)
	return leadSteps(drivers)
}

func ownProcessors() (cpus []string, _ error) {
	var set unix.CPUSet
	err := unix.SchedGetaffinity(0, &set)
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return cpus, err
}

type cellDriver struct {
	*exec.Cmd
	// goOn is its standard input, on which each line lets it begin a step.
	goOn   io.Writer
	output *bufio.Scanner
}

func startCell(ctx context.Context, cell int, cpus string, args []string) (d cellDriver, _ error) {
	program, err := os.Executable()
	if err != nil {
		return d, err
	}
	d.Cmd = exec.CommandContext(ctx, "taskset", append([]string{"-c", cpus, program}, args...)...)
	d.Env = append(os.Environ(), roleVariable+"=driver", fmt.Sprint(cellVariable, "=", cell))
	d.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	d.Stderr = os.Stderr
	input, err := d.StdinPipe()
	if err != nil {
		return d, err
	}
	d.goOn = input
	d.Cancel = func() error { return errors.Join(d.Process.Signal(syscall.SIGTERM), input.Close()) }
	output, err := d.StdoutPipe()
	if err != nil {
		return d, err
	}
	d.output = bufio.NewScanner(output)
	return d, d.Start()
}

// leadSteps prints what each driver says of a step, and then lets them all begin the next. It returns once one has no more.
func leadSteps(drivers []cellDriver) (err error) {
	for before := usedTime(); ; before = usedTime() {
		ended := false
		for i, d := range drivers {
			for d.output.Scan() && d.output.Text() != atStep {
				fmt.Printf("%s: %s\n", nameOf(i+1), d.output.Text())
			}
			if d.output.Text() != atStep {
				ended = true
				err = errors.Join(err, d.Wait())
			}
		}
		fmt.Printf("the front: %d ms of processor\n", (usedTime() - before).Milliseconds())
		if ended {
			return err
		}
		for _, d := range drivers {
			fmt.Fprintln(d.goOn)
		}
	}
}

func usedTime() time.Duration {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // It fails only for a wrong argument.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// awaitOtherCells comes before each step. In a cell it also makes the tenant, as soon as there is a node for that.
func (f *fleet) awaitOtherCells(ctx context.Context) error {
	if ownCell == 0 {
		return nil
	}
	if f.front == nil && len(f.nodes) > 0 {
		admin := client.New("http://"+frontAddr, f.token+"@"+nameOf(ownCell)).Retrying()
		_, err := admin.CreateTenant(ctx, tenant(), client.TenantSettings{})
		if err == nil {
			_, err = admin.ShareTemplate(ctx, template, client.Sharing{Shared: true, SharePages: true})
		}
		if err != nil {
			return err
		}
		token, err := admin.CreateToken(ctx, client.Scope{Tenant: tenant()}, 0, "")
		if err != nil {
			return err
		}
		f.front = client.New("http://"+frontAddr, token.Token)
	}
	fmt.Println(atStep)
	_, err := os.Stdin.Read(make([]byte, 1))
	return err
}

// freezeFirstCell freezes every node, member and store server of the first cell, and does nothing in another.
func freezeFirstCell(f *fleet) undoFunc {
	if ownCell > 1 {
		return stall(nil)
	}
	return stall(f.processes())
}
