package agent

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

// savedImage writes the test's root file system, with a program /opt/venv/bin/python3, as `docker save` would.
func savedImage(t *testing.T, config v1.Config) string {
	dir := t.TempDir()
	local(t, dir, `umask 022; mkdir -p opt/venv/bin etc/profile.d; printf '#!/bin/sh\necho venv\n' >opt/venv/bin/python3
		chmod +x opt/venv/bin/*; echo 'PATH=/added:$PATH' >etc/profile.d/added.sh; tar cf top.tar opt etc`)
	image, err := mutate.Config(empty.Image, config)
	rig.Check(t, err)
	for _, file := range []string{rig.Rootfs, dir + "/top.tar"} {
		plain, err := os.ReadFile(file)
		rig.Check(t, err)
		image, err = mutate.AppendLayers(image, static.NewLayer(plain, types.DockerUncompressedLayer))
		rig.Check(t, err)
	}
	saved := filepath.Join(dir, "saved.tar")
	rig.Check(t, tarball.WriteToFile(saved, name.MustParseReference("app:1"), image))
	return saved
}

func TestAnImageKeepsItsSettings(t *testing.T) {
	t.Parallel()
	const serve = `echo started >/dev/stdout; echo started >/dev/stderr; exec /usr/bin/python3 -m http.server 3000`
	saved := savedImage(t, v1.Config{
		Env:          []string{"PATH=/opt/venv/bin:/usr/bin:/bin", "HOME=/srv"},
		User:         "1001:1001",
		Volumes:      map[string]struct{}{"/data": {}},
		ExposedPorts: map[string]struct{}{"3000/tcp": {}, "53/udp": {}},
		Cmd:          []string{"sh", "-ec", serve},
	})
	plain, withAgent := rig.NewName("image"), rig.NewName("image")
	succeeds(t, "template", "create", plain, "--rootfs", saved)
	made, err := running.Client(0).Template(t.Context(), plain)
	rig.Check(t, err)
	rig.Equal(t, "its own command's port", made.Port, 3000)
	succeeds(t, "template", "create", withAgent, "--rootfs", saved, "--agent", "--port", "3000", "--", "sh", "-ec", serve)
	b := boxOf(t, withAgent)
	rig.Equal(t, "the user, the home and the volume", b.sh(`echo $(id -u) $HOME $(ls -d /data)`), "1001 /srv /data")

	const probe = `echo "<$(python3 -V) ${PATH%%:*} ${TORPOR_PATH-}>"`
	const want = "<venv /added >"
	var out bytes.Buffer
	_, err = b.Run(b.ctx, agent.Config{Cmd: "/bin/bash", Args: []string{"-l", "-c", probe}}, nil, &out, &out)
	rig.Check(t, err)
	rig.Equal(t, "a command of E2B's SDK", out.String(), want+"\n")

	var terminal screen
	p := b.start(agent.Command{Config: agent.Config{Cmd: "/bin/bash", Args: []string{"-i", "-l"}}, Terminal: &agent.Size{Cols: 200, Rows: 24}})
	_, err = io.WriteString(p, probe+"; exit\n")
	rig.Check(t, err)
	_, err = p.Wait(&terminal, &terminal)
	rig.Check(t, err)
	if !strings.Contains(terminal.String(), want) {
		t.Errorf("a terminal of E2B's SDK showed %q", &terminal)
	}

	shell := torpor(t, "actor", "shell", b.Actor)
	shell.Stdin = strings.NewReader(probe)
	got, _ := outcome(t, shell)
	rig.Equal(t, "torpor actor shell", got, want)
}

func TestATemplateOfBasesFilesHasBasesLimits(t *testing.T) {
	t.Parallel()
	name := rig.NewName("like-base")
	succeeds(t, "template", "create", name, "--base")
	own, err := running.Client(0).Template(t.Context(), name)
	rig.Check(t, err)
	ready, err := running.Client(0).Template(t.Context(), "base")
	rig.Check(t, err)
	rig.Equal(t, "the memory", own.Memory, ready.Memory)
	rig.Equal(t, "the disk", own.Disk, ready.Disk)
}
