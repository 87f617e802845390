package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/test/rig"
)

// throughAChangeOfSecret checks what must hold across change, which stops the cluster and leaves the new secret in its folder.
func throughAChangeOfSecret(t *testing.T, o localcluster.Options, change func(r *testCluster)) {
	t.Parallel()
	o.Workers, o.Args = 1, withMemory("1GiB")
	r := ownCluster(t, o)
	a := r.actor(t, probe)
	boot := a.call("/before", "Idempotency-Key: spent").seen().Boot
	oldTokens := map[string]string{"the admin's old token": r.Info().Token}
	issued, err := r.torpor(t, "token", "create", "--read")
	rig.Check(t, err)
	oldTokens["a token that was issued"] = strings.TrimSpace(issued)
	statusWith := func(token string) int {
		c := r.Client(0)
		defer c.HTTP.CloseIdleConnections()
		c.Token = token
		resp, err := c.Do(t.Context(), http.MethodGet, "/v1/actors", nil, nil)
		rig.Check(t, err)
		return resp.Status
	}
	for what, token := range oldTokens {
		rig.Equal(t, "before the change, the status of "+what, statusWith(token), http.StatusOK)
	}
	secretPath := localcluster.SecretPath(r.Options.Dir)
	oldSecret, err := os.ReadFile(secretPath)
	rig.Check(t, err)
	nodes := r.Info().Role(localcluster.RoleNode)

	change(r)

	newSecret, err := os.ReadFile(secretPath)
	rig.Check(t, err)
	rig.Check(t, os.WriteFile(secretPath, oldSecret, 0o600))
	mentions(t, r.Launch(), "another join secret")
	rig.Check(t, os.WriteFile(secretPath, newSecret, 0o600))

	for _, node := range nodes { // The actor must then come from the store.
		rig.Check(t, os.RemoveAll(filepath.Join(node.Dir, "cache")))
	}
	rig.Check(t, r.Launch())
	a.connect()
	a.noted("before")
	rig.Equal(t, "the guest's boot", a.call("/log").seen().Boot, boot)
	rig.Equal(t, "the replay of a spent id", a.call("/before", "Idempotency-Key: spent").Header.Get("Torpor-Replayed"), "true")
	rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
	r.actor(t, probe).call("/new").ok()
	for what, token := range oldTokens {
		rig.Equal(t, "the status of "+what, statusWith(token), http.StatusUnauthorized)
	}

	// The store and the new secret are enough to find the key, and so the actor.
	members := r.Info().Role(localcluster.RoleRegistry)
	rig.Check(t, r.Stop())
	rig.Check(t, os.RemoveAll(filepath.Join(nodes[0].Dir, "registry")))
	for _, member := range members {
		rig.Check(t, os.RemoveAll(member.Dir))
	}
	rig.Check(t, r.Launch())
	a.connect()
	a.noted("before")
}

func TestTheSecretOfTorporUpIsChangedThoughTheCommandIsKilled(t *testing.T) {
	t.Parallel()
	for _, o := range []localcluster.Options{{Nodes: 1}, {Nodes: 4, Netns: true}} {
		t.Run(fmt.Sprint(o.Nodes, " nodes"), func(t *testing.T) {
			throughAChangeOfSecret(t, o, func(r *testCluster) {
				args := []string{"secret", "change", "--dir", r.Options.Dir}
				_, err := torpor(t, nil, args...)
				mentions(t, err, "must be stopped")
				rig.Check(t, r.Stop())

				// Each run gets half as long again as the last, until one has ended by itself.
				for limit := 10 * time.Millisecond; ; limit += limit / 2 {
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					out, err := exec.CommandContext(ctx, rig.Program, args...).CombinedOutput()
					killed := ctx.Err() != nil
					cancel()
					if err == nil {
						t.Logf("it ended within %v", limit)
						return
					}
					if !killed || limit > patience {
						t.Fatalf("%v: %s", err, out)
					}
				}
			})
		})
	}
}

func TestTorporUpRefusesToStartInTheMiddleOfAChangeOfSecret(t *testing.T) {
	t.Parallel()
	r := newCluster(localcluster.Options{Dir: rig.TempDir(t), Nodes: 1})
	rig.Check(t, os.WriteFile(localcluster.SecretPath(r.Options.Dir)+".new", []byte(trust.NewSecret()), 0o600))
	mentions(t, r.Launch(), "torpor secret change")
}

// The new secret keeps the cluster from starting, and no registry runs in which the server could enrol.
func TestAChangeOfSecretIsFinishedThoughAStoreServerHasLostItsFolder(t *testing.T) {
	throughAChangeOfSecret(t, localcluster.Options{Nodes: 3}, func(r *testCluster) {
		server := r.Info().Role(localcluster.RoleStore)[0]
		rig.Check(t, r.Stop())
		rig.Check(t, os.WriteFile(localcluster.SecretPath(r.Options.Dir)+".new", []byte(trust.NewSecret()), 0o600))
		rig.Check(t, os.RemoveAll(server.Dir))
		_, err := torpor(t, nil, "secret", "change", "--dir", r.Options.Dir)
		rig.Check(t, err)
	})
}

// This follows "Changing the secret" in docs/deploy.md, for a cluster and for a node that stands alone.
func TestTheSecretOfADeploymentIsChanged(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			throughAChangeOfSecret(t, localcluster.Options{Nodes: nodes}, func(r *testCluster) {
				info := r.Info()
				secretPath := localcluster.SecretPath(r.Options.Dir)
				newPath := filepath.Join(r.Options.Dir, "next-secret")
				secret, err := torpor(t, nil, "secret", "new")
				rig.Check(t, err)
				rig.Check(t, os.WriteFile(newPath, []byte(secret), 0o600))
				args := []string{"secret", "change", "--secret-file", secretPath, "--new-secret-file", newPath}
				if members := info.Role(localcluster.RoleRegistry); len(members) > 0 {
					args = append(args, "--join", members[0].Addr)
				} else {
					args = append(args, "--dir", info.Role(localcluster.RoleNode)[0].Dir)
				}
				_, err = torpor(t, nil, args...)
				mentions(t, err, "stop")

				for _, node := range info.Role(localcluster.RoleNode) {
					rig.Check(t, r.Signal(node.Name, syscall.SIGTERM))
				}
				for _, node := range info.Role(localcluster.RoleNode) {
					rig.Check(t, r.Wait(t.Context(), node.Name))
				}
				for range 2 { // An operator who is not sure that it ended runs it again.
					_, err = torpor(t, nil, args...)
					rig.Check(t, err)
				}
				rig.Check(t, r.Stop())
				rig.Check(t, os.Rename(newPath, secretPath))
			})
		})
	}
}

// The command cannot start a store server whose port is taken or whose folder is empty, but `torpor up` can.
func TestAChangeOfSecretThatCannotBeginLeavesAClusterThatStarts(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: withMemory("1GiB")})
	servers := r.Info().Role(localcluster.RoleStore)
	rig.Check(t, r.Stop())
	takeStorePorts(t, servers[:1])
	_, err := torpor(t, nil, "secret", "change", "--dir", r.Options.Dir)
	mentions(t, err, servers[0].Name)
	rig.Check(t, r.Launch())
}
