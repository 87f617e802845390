package e2b

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// maxStoredEnv is the size of the largest set of environment variables that a workspace holds.
//
// The variables live in the guest agent, so a crash before the actor's first checkpoint loses them. To wait for that
// checkpoint would slow each create. Instead the workspace has an encrypted copy, which is sent again after a rollback,
// before any call gets through. Every call reads the workspace, so a larger set is not kept there, and its create does
// wait for the checkpoint.
const maxStoredEnv = 8 << 10

func (s *Server) envCipher() cipher.AEAD {
	block, _ := aes.NewCipher(s.EnvKey[:]) // These two calls fail only for a key of another size.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// setEnv sends the guest agent an /init with env as its body. If ws has no copy of env, it waits for a checkpoint.
func (s *Server) setEnv(ctx context.Context, ws registry.Workspace, env []byte) error {
	c := &agentCall{Server: s, ws: ws, evenIfPaused: true}
	a, err := c.askWithRetries(ctx, peer.Request{
		Method:  http.MethodPost,
		Target:  "/init",
		Body:    env,
		Durable: ws.Env == nil,
	}, nil)
	if err == nil && a.Status >= http.StatusMultipleChoices {
		err = actor.Errorf(actor.BadRequest, "the guest agent would not take the environment variables (%d)", a.Status)
	}
	return err
}

// restoreEnv sends the variables again, if there has been a rollback that the client has not been told of.
func (s *Server) restoreEnv(ctx context.Context, ws registry.Workspace, rollbacks uint64) error {
	if ws.Env == nil || ws.Told >= rollbacks {
		return nil
	}
	env, err := s.envCipher().Open(nil, nil, ws.Env, nil)
	if err != nil {
		return err
	}
	ws.Told = rollbacks
	return s.setEnv(ctx, ws, env)
}
