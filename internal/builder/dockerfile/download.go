package dockerfile

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/step"
)

func isURL(source string) bool {
	return strings.HasPrefix(source, "http://") || strings.HasPrefix(source, "https://")
}

func isGit(source string) bool {
	repository, _, _ := strings.Cut(source, "#")
	if isURL(source) {
		return strings.HasSuffix(repository, ".git")
	}
	return strings.Contains(source, "://") || strings.HasPrefix(source, "git@")
}

// A download is a file that ADD has fetched. It has no name on this machine, so it goes when the program ends.
type download struct {
	file *os.File
	name string
	size int64
}

// fetch downloads a URL. Each build does so, since only the contents can tell whether the step is cached. checksum may be empty.
func fetch(ctx context.Context, url, checksum string) (d download, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return d, err
	}
	req.Header.Set("Accept-Encoding", "identity") // Some servers call a .tar.gz encoded, and the client would then unpack it.
	answer, err := http.DefaultClient.Do(req)
	if err != nil {
		return d, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return d, fmt.Errorf("%s answered %s", req.URL.Redacted(), answer.Status)
	}
	if d.file, err = os.CreateTemp("", "torpor-add-"); err != nil {
		return d, err
	}
	os.Remove(d.file.Name())
	sum := sha256.New()
	d.size, err = io.Copy(io.MultiWriter(d.file, sum), answer.Body)
	if got := fmt.Sprintf("sha256:%x", sum.Sum(nil)); err == nil && checksum != "" && got != checksum {
		err = fmt.Errorf("%s has the checksum %s, and not the one given", req.URL.Redacted(), got)
	}
	_, name := path.Split(req.URL.Path)
	d.name = cmp.Or(name, "download")
	return d, err
}

func (d download) walk(visit step.Visitor) error {
	h := &tar.Header{Typeflag: tar.TypeReg, Name: d.name, Mode: 0o600, Size: d.size, ModTime: time.Now()}
	step.MarkAsSource(h)
	return visit(h, io.NewSectionReader(d.file, 0, d.size))
}
