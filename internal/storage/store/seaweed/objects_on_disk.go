package seaweed

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// ObjectsOnDisk lists the objects of the server whose folder is dir. The server need not run.
func ObjectsOnDisk(dir string) (map[store.Object]bool, error) {
	index, err := os.ReadFile(filepath.Join(dir, "volumes", strconv.Itoa(CatalogVolume)+".idx"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	objects := map[store.Object]bool{}
	for _, r := range decodeRows(index) {
		if r.deleted() {
			delete(objects, r.key.Object())
		} else {
			objects[r.key.Object()] = true
		}
	}
	return objects, nil
}
