// Package sshbridge lets an ssh client use an actor that has no ssh server.
//
// It is the server's end of the protocol, and runs on the user's own machine as ssh's ProxyCommand. Each session and each forwarded
// connection becomes a command of the guest agent.
// Only a pipe lies between it and the client, so it asks for no key: the API's token does that job.
package sshbridge

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/admin/console"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// DefaultUser is the login name that stands for the guest's default user.
const DefaultUser = "default"

// Serve serves one client, until that hangs up. shell is a script for sh that starts the login shell.
func Serve(ctx context.Context, in io.Reader, out io.Writer, a *agent.Client, shell string) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	signer, err := ssh.NewSignerFromKey(key)
	if err != nil {
		return err
	}
	config := &ssh.ServerConfig{NoClientAuth: true}
	config.AddHostKey(signer)

	ours, theirs := net.Pipe()
	defer ours.Close()
	defer context.AfterFunc(ctx, func() { ours.Close() })()
	go io.Copy(out, theirs)
	go func() {
		_, _ = io.Copy(theirs, in) // However this ends, the client has gone.
		theirs.Close()
	}()
	conn, channels, requests, err := ssh.NewServerConn(ours, config)
	if err != nil {
		return err
	}
	go ssh.DiscardRequests(requests)
	if conn.User() != DefaultUser {
		a = new(*a)
		a.User = conn.User()
	}

	var serving sync.WaitGroup
	defer serving.Wait()
	for asked := range channels {
		switch asked.ChannelType() {
		case "session":
			serving.Go(func() { serveSession(ctx, asked, a, shell) })
		case "direct-tcpip":
			serving.Go(func() { serveTunnel(ctx, asked, a) })
		default:
			_ = asked.Reject(ssh.UnknownChannelType, "Torpor does not support it")
		}
	}
	return nil
}

// serveTunnel serves a connection of ssh's -L or -D.
func serveTunnel(ctx context.Context, asked ssh.NewChannel, a *agent.Client) {
	var to struct {
		Host   string
		Port   uint32
		Origin []byte `ssh:"rest"`
	}
	if err := ssh.Unmarshal(asked.ExtraData(), &to); err != nil {
		_ = asked.Reject(ssh.ConnectionFailed, err.Error())
		return
	}
	channel, requests, err := asked.Accept()
	if err != nil {
		return
	}
	defer channel.Close()
	conn := &halfClosable{Channel: channel}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // The end of the outer one closes the channel.
	defer cancel()
	go func() {
		defer cancel()
		ssh.DiscardRequests(requests)
		// Once both halves have ended, ssh closes the channel, though its last bytes may have yet to reach the actor.
		if conn.closedWrite.Load() {
			_ = wait.Sleep(ctx, drainLimit)
		}
	}()
	if err := a.Tunnel(ctx, net.JoinHostPort(to.Host, fmt.Sprint(to.Port)), conn); err != nil && ctx.Err() == nil {
		fmt.Fprintf(os.Stderr, "torpor: %s\r\n", console.Harmless(err.Error()))
	}
}

// drainLimit is how long a server has to read the last bytes of a closed channel, before it gets a reset. It is a judgement.
const drainLimit = 5 * time.Minute

// halfClosable is a channel that remembers whether the server has sent its last byte.
type halfClosable struct {
	ssh.Channel
	closedWrite atomic.Bool
}

func (c *halfClosable) CloseWrite() error {
	c.closedWrite.Store(true)
	return c.Channel.CloseWrite()
}
