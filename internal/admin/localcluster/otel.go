package localcluster

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

func otelPath(dir string) string { return filepath.Join(dir, "otel.json") }

// saveOTel saves this process's OTEL_* variables, for a node that is started again by its argv. They are in neither the argv nor
// cluster.json, because they may hold a collector's key.
func saveOTel(dir string) error {
	if err := os.Remove(otelPath(dir)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	vars := slices.DeleteFunc(os.Environ(), func(v string) bool { return !strings.HasPrefix(v, "OTEL_") })
	if len(vars) == 0 {
		return nil
	}
	data, _ := json.Marshal(vars)
	return os.WriteFile(otelPath(dir), data, 0o600)
}

// RecallOTel sets the OTEL_* variables that the `torpor up` in dir had, except for any that this process already has.
func RecallOTel(dir string) error {
	data, err := os.ReadFile(otelPath(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	var vars []string
	if err == nil {
		err = json.Unmarshal(data, &vars)
	}
	for _, v := range vars {
		name, value, _ := strings.Cut(v, "=")
		if _, set := os.LookupEnv(name); !set {
			err = errors.Join(err, os.Setenv(name, value))
		}
	}
	return err
}
