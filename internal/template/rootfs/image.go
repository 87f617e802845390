package rootfs

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Image is what an image asks for. It is zero for a plain folder or tar.
type Image struct {
	// Spec has its default command, environment, working folder and user.
	actor.Spec
	// NamesGroup is set if its user names a group, and so has no others.
	NamesGroup bool
	// Ports are the TCP ports that it exposes, the lowest first.
	Ports []int
	// Digest is that of its manifest, if it came from a registry.
	Digest string
	// folders must exist, though no layer may have them.
	folders []string
}

// assemble has fill push an image's layers, and return its configuration.
func assemble(fill func(*layers) (*v1.ConfigFile, error)) (*layers, Image, error) {
	files := newLayers()
	config, err := fill(files)
	var image Image
	if err == nil {
		image, err = imageOf(config, files)
	}
	if err != nil {
		files.Close()
		return nil, Image{}, err
	}
	return files, image, nil
}

func platformOfConfig(file *v1.ConfigFile) *v1.Platform {
	return &v1.Platform{OS: file.OS, Architecture: file.Architecture, Variant: file.Variant}
}

func checkPlatform(file *v1.ConfigFile) error {
	if platform := platformOfConfig(file); rankOf(platform) < 0 {
		return wrongPlatform(strings.Trim(platform.OS+"/"+platform.Architecture+"/"+platform.Variant, "/"))
	}
	return nil
}

// FoldersOf returns the folders that an image's processes need, though no layer may have them.
func FoldersOf(c v1.Config) []string {
	folders := slices.Sorted(maps.Keys(c.Volumes))
	if c.WorkingDir != "" {
		folders = append(folders, c.WorkingDir)
	}
	return folders
}

// CommandOf joins an ENTRYPOINT and a CMD. As in Docker, an entry point of one empty word is none.
func CommandOf(entrypoint, cmd []string) []string {
	if slices.Equal(entrypoint, []string{""}) {
		return cmd
	}
	return slices.Concat(entrypoint, cmd)
}

func imageOf(file *v1.ConfigFile, files *layers) (Image, error) {
	if err := checkPlatform(file); err != nil {
		return Image{}, err
	}
	c := file.Config
	image := Image{Spec: actor.Spec{Command: CommandOf(c.Entrypoint, c.Cmd), Env: c.Env, Workdir: c.WorkingDir}}
	image.folders = FoldersOf(c)
	for exposed := range c.ExposedPorts {
		if port, err := strconv.ParseUint(strings.TrimSuffix(exposed, "/tcp"), 10, 16); err == nil && port > 0 {
			image.Ports = append(image.Ports, int(port))
		}
	}
	slices.Sort(image.Ports)
	image.Ports = slices.Compact(image.Ports)
	if c.User == "" {
		return image, nil
	}
	passwd, err := files.readFile("/etc/passwd")
	if err != nil {
		return image, err
	}
	group, err := files.readFile("/etc/group")
	if err != nil {
		return image, err
	}
	image.User, err = numericUser(c.User, string(passwd), string(group))
	image.NamesGroup = NamesGroup(c.User)
	image.Groups = otherGroups(c.User, string(passwd), string(group))
	return image, err
}
