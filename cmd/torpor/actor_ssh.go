package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/console"
	"github.com/torpor-dev/torpor/internal/admin/sshbridge"
	"github.com/torpor-dev/torpor/internal/support/wait"

	"github.com/torpor-dev/torpor/client/agent"
)

func init() {
	register("actor", actorSSHCommand, actorSSHConfigCommand, actorSSHProxyCommand, actorForwardCommand)
}

// sshSuffix follows an actor's id in the name by which ssh knows it.
const sshSuffix = ".torpor"

// sshOptions returns the lines of ssh's configuration for every actor.
// The server is a child of ssh's own, with a new key each time, so there is no key to check.
func sshOptions() ([]string, error) {
	program, err := os.Executable()
	if strings.ContainsAny(program, "\"$`%\n") {
		err = fmt.Errorf("ssh cannot run %q, for the signs in its path: move it to another folder", program)
	}
	return []string{
		`ProxyCommand "` + filepath.ToSlash(program) + `" actor ssh-proxy %h`,
		"User " + sshbridge.DefaultUser,
		"StrictHostKeyChecking no",
		"UserKnownHostsFile " + os.DevNull,
		"LogLevel ERROR",
	}, err
}

func actorSSHCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "ssh ID [-- SSH_ARGUMENTS...]", Short: "Run ssh to an actor that has the agent. It needs no server or key"}
	cmd.Example = "  torpor actor ssh work\n  torpor actor ssh work -u root -- -L 5432:localhost:5432"
	takesActorAndWords(cmd, 0, "any arguments for ssh")
	cmd.Args = cobra.MatchAll(cmd.Args, func(_ *cobra.Command, args []string) error { return actor.CheckName("actor id", args[0]) })
	user := cmd.Flags().StringP("user", "u", sshbridge.DefaultUser, "the guest's user to act as, in place of ssh's -l")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		options, err := sshOptions()
		if err != nil {
			return result{}, err
		}
		argv := []string{"-l", *user}
		for _, option := range options {
			argv = append(argv, "-o", option)
		}
		ssh := exec.Command("ssh", slices.Concat(argv, []string{args[0] + sshSuffix}, cmd.Flags().Args())...)
		ssh.Env = append(os.Environ(), "TORPOR_URL="+c.URL, "TORPOR_TOKEN="+c.Token)
		ssh.Stdin = os.Stdin
		ssh.Stdout, ssh.Stderr = os.Stdout, os.Stderr
		if err := ssh.Start(); err != nil {
			return result{}, fmt.Errorf("%w\nInstall OpenSSH's client, or use `torpor actor shell`", err)
		}
		defer context.AfterFunc(cmd.Context(), func() { _ = ssh.Process.Signal(syscall.SIGTERM) })()
		err = ssh.Wait()
		if ssh.ProcessState.ExitCode() > 0 {
			err = exitError{status: ssh.ProcessState.ExitCode()}
		}
		return result{}, err
	})
}

func actorSSHConfigCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "ssh-config", Short: "Print the lines for ~/.ssh/config with which `ssh ID.torpor` works", Args: takes(0)}
	cmd.Example = "  torpor actor ssh-config"
	cmd.RunE = func(*cobra.Command, []string) error {
		options, err := sshOptions()
		if err != nil {
			return err
		}
		config := fmt.Sprintf("Host *%s\n  %s\n", sshSuffix, strings.Join(options, "\n  "))
		if wantsJSON(cmd) {
			return printJSON(cmd, map[string]string{"config": config})
		}
		_, err = io.WriteString(cmd.OutOrStdout(), config)
		return err
	}
	return cmd
}

func actorSSHProxyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "ssh-proxy ID", Short: "Serve ssh's protocol for an actor on stdin and stdout. ssh runs this", Args: takes(1)}
	cmd.Example = "  ssh -o ProxyCommand='torpor actor ssh-proxy %h' default@work"
	user := agentFlags(cmd)
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		a, err := wakeAgent(cmd, c, strings.TrimSuffix(args[0], sshSuffix), *user)
		if err != nil {
			return result{}, err
		}
		progress(cmd).Hide()
		// ssh sends SIGHUP as it leaves, and the commands that still run must be told of that.
		// Under nohup the end of the input tells instead.
		ctx, stop := signal.NotifyContext(cmd.Context(), console.ReaderHasGone()...)
		defer stop()
		return result{}, sshbridge.Serve(ctx, os.Stdin, os.Stdout, a, loginShell)
	})
}

func actorForwardCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "forward ID [LOCAL:]PORT", Short: "Forward a port of this machine's loopback to an actor's", Args: takes(2)}
	cmd.Example = "  torpor actor forward work 5432\n  torpor actor forward work 8000:3000"
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		local, remote, both := strings.Cut(args[1], ":")
		if !both {
			remote = local
		}
		_, badLocal := strconv.ParseUint(local, 10, 16)
		if port, err := strconv.ParseUint(remote, 10, 16); err != nil || badLocal != nil || port == 0 {
			return result{}, usageError("%q: write a port such as 3000, or LOCAL:PORT, where a LOCAL of 0 is any free port", args[1])
		}
		if _, err := c.Actor(cmd.Context(), args[0]); err != nil {
			return result{}, err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:"+local)
		if err != nil {
			return result{}, err
		}
		context.AfterFunc(cmd.Context(), func() { listener.Close() })
		progress(cmd).Hide()
		fmt.Fprintf(cmd.ErrOrStderr(), "Forwarding %v to port %s of %s, until Ctrl-C\n", listener.Addr(), remote, args[0])
		var open sync.WaitGroup
		defer open.Wait()
		for {
			conn, err := listener.Accept()
			if err != nil {
				return result{}, cmp.Or(cmd.Context().Err(), err)
			}
			open.Go(func() {
				defer conn.Close()
				local := &forwardedConn{conn: conn.(*net.TCPConn)}
				if err := agent.New(c, args[0]).Tunnel(cmd.Context(), "localhost:"+remote, local); err != nil {
					_ = local.conn.SetLinger(0) // The client gets a reset, since bytes may be missing.
					fmt.Fprintln(cmd.ErrOrStderr(), "torpor:", console.Harmless(err.Error()))
				}
			})
		}
	})
}

// forwardedConn is a client's connection to `forward`. It gives io.EOF only for the client's clean end.
type forwardedConn struct {
	conn   *net.TCPConn
	writes wait.Writes
}

func (c *forwardedConn) Read(p []byte) (int, error) {
	n, err := c.conn.Read(p)
	return n, c.writes.ReadError(c.conn, err)
}

func (c *forwardedConn) Write(p []byte) (n int, err error) {
	err = c.writes.Do(func() error {
		n, err = c.conn.Write(p)
		return err
	})
	return n, err
}

func (c *forwardedConn) CloseWrite() error { return c.conn.CloseWrite() }
