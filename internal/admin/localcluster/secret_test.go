package localcluster

import (
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/auth/trust"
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

func TestNoChangeOfTheSecretBeginsDuringAGrowth(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	cfg.Check = func() error { return nil }
	cfg.Clean = func(string) error { return nil }
	_, err := readOrMakeSecret(SecretPath(cfg.Dir))
	growing := layout{Served: true, Nodes: 2, Growing: true, Store: t.TempDir()}
	if err := errors.Join(err, writeJSON(layoutPath(cfg.Dir), growing)); err != nil {
		t.Fatal(err)
	}
	err = ChangeSecret(t.Context(), cfg, func(_, _ *trust.Keys) error { return errors.New("the store holds no data key") })
	if refusal := refuseUnfinishedChange(cfg.Dir); err == nil || refusal != nil {
		t.Errorf("the change gave %v, and a start then gives %v", err, refusal)
	}
}
