package localcluster

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
)

func TestOnlyTheOldSecretsThatWereKeptAreForgotten(t *testing.T) {
	dir := t.TempDir()
	operators := SecretPath(dir) + ".old-2026"
	err := errors.Join(writeFile(SecretPath(dir), nil), writeFile(operators, nil), keepOldSecret(dir), keepOldSecret(dir))
	if err := errors.Join(err, forgetOldSecrets(dir)); err != nil {
		t.Fatal(err)
	}
	if left, _ := filepath.Glob(SecretPath(dir) + ".*"); !slices.Equal(left, []string{operators}) {
		t.Errorf("these are left: %v", left)
	}
}
