package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// These isolate a process from the cluster's other processes. Clients and the witness can
// still reach it, which is the harder case: it could do harm, and must not.
var (
	isolate         = partition("cut", alone, "input", "output")
	isolateInbound  = partition("cut-in", alone, "input")
	isolateOutbound = partition("cut-out", alone, "output")
	// isolateMachine leaves a process in touch with the others of its machine.
	isolateMachine = partition("cut-machine", machineOf, "input", "output")
)

// alone puts each process on a side of its own.
func alone(name string) string { return name }

// partition drops the packets to or from the processes on other sides, at the given nftables hooks.
func partition(kind string, sideOf func(name string) string, hooks ...string) faultType {
	do := func(ctx context.Context, in *Injector, p localcluster.Process) error {
		var others []string
		for _, other := range in.Cluster.Info().Processes {
			if host, _, err := net.SplitHostPort(other.Addr); err == nil && sideOf(other.Name) != sideOf(p.Name) {
				others = append(others, host)
			}
		}
		return nft(ctx, p, CutRules(others, hooks...))
	}
	undo := func(ctx context.Context, _ *Injector, p localcluster.Process) error {
		return nft(ctx, p, HealRules)
	}
	return faultType{kind: kind, do: do, undo: undo}
}

// CutRules returns a script for nft that drops the packets from some addresses at the hook "input", and those to them at "output".
func CutRules(addrs []string, hooks ...string) string {
	rules := "add table ip verify\n"
	for _, hook := range hooks {
		side := map[string]string{"input": "saddr", "output": "daddr"}[hook]
		rules += fmt.Sprintf("add chain ip verify %s { type filter hook %s priority 0; }\n", hook, hook)
		rules += fmt.Sprintf("add rule ip verify %s ip %s { %s } drop\n", hook, side, strings.Join(addrs, ", "))
	}
	return rules
}

// HealRules is the script that undoes CutRules.
const HealRules = "delete table ip verify\n"

// nft changes the firewall of p's own network namespace.
func nft(ctx context.Context, p localcluster.Process, script string) error {
	if p.Netns == "" {
		return errors.New("it has no network namespace of its own")
	}
	cmd := exec.CommandContext(ctx, "ip", "netns", "exec", p.Netns, "nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script)
	return run(cmd)
}

// run runs cmd, and puts its output in the error if it fails.
func run(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, out)
	}
	return nil
}
