package e2b

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// A sandbox's variables live in its guest agent, so a crash before its first checkpoint loses them. To wait for that
// checkpoint would slow each create. Instead the workspace has a sealed copy, which is sent again after a
// rollback, before any call gets through. Every call reads the workspace, so a larger set does wait.
const maxSealed = 8 << 10

func (s *Server) sealer() cipher.AEAD {
	block, _ := aes.NewCipher(s.EnvKey[:]) // these fail only for other sizes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// setEnv gives the agent the body of an /init.
func (s *Server) setEnv(ctx context.Context, ws registry.Workspace, env []byte) error {
	v := &visit{Server: s, ws: ws}
	a, err := v.insist(ctx, peer.Request{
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

// restoreEnv follows a rollback.
func (s *Server) restoreEnv(ctx context.Context, ws registry.Workspace, rec actor.Record) error {
	if ws.Env == nil || ws.Told >= rec.Rollbacks {
		return nil
	}
	env, err := s.sealer().Open(nil, nil, ws.Env, nil)
	if err != nil {
		return err
	}
	ws.Told = rec.Rollbacks
	return s.setEnv(ctx, ws, env)
}
