package registry

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A fate is what the catalog, a rebuild and a restore do with a kind of key.
type fate string

const (
	fleeting     fate = "the catalog lacks it"
	dropped      fate = "a rebuild drops it, or writes it anew"
	originalOnly fate = "a rebuild keeps it, and a restore does not"
	reworked     fate = "a rebuild changes it"
	carried      fate = "it stays as it is"
)

var fates = map[fate][]string{
	fleeting: {
		schema.CatalogPrefix, schema.BackupPrefix, schema.SlowPaceKey, schema.InterimTurnKey, schema.ClaimKey, schema.GenerationKey,
		schema.InterimKey, schema.MarkKey, schema.SkippedKey, schema.TroubleKey, schema.WriterKey,
		schema.NodePrefix, schema.RejoinedPrefix, schema.AccuserPrefix, schema.LastBeatPrefix, schema.LogLengthsPrefix, schema.IdentityKey,
		schema.FilledStartsKey, schema.StoreListPrefix,
		schema.ExpectedPrefix, schema.BuildLogPrefix, schema.ColdCursorKey, schema.UpkeepPrefix, schema.RoomClaimsPrefix, schema.ScrubPrefix,
		schema.CheckPrefix, schema.PartPrefix, schema.MemberStartPrefix, schema.VouchedPrefix, schema.SkipPrefix, schema.DisputeKey,
	},
	dropped: {schema.ClusterKey, schema.FloorKey, schema.GonePrefix, schema.StorePrefix, schema.LogPrefix},
	originalOnly: {
		schema.UsedStorePrefix, schema.GapPrefix, schema.AheadPrefix, schema.ColdPrefix, schema.ColdPlaceKey, schema.MovePrefix,
		schema.ColdClaimKey, schema.AdmittedHomePrefix, schema.WaitingHomePrefix,
		schema.TokenPrefix, schema.TenantTokenPrefix, schema.RestoreKey, schema.ColdBeatKey,
	},
	reworked: {schema.RecordPrefix, schema.FamilyPrefix, schema.GarbagePrefix, schema.TimersPrefix, schema.WorkspacePrefix},
	carried: {
		schema.DeletionPrefix, schema.EntryPrefix, schema.LostPrefix, schema.RebootedPrefix, schema.ForkedPrefix, schema.PrecedencePrefix,
		schema.CrashOutputPrefix, schema.ExportPrefix,
		schema.DuePrefix, schema.LastTimerPrefix, schema.FallbackTimersPrefix, schema.ClockKey, schema.LabelPrefix, schema.LabelledPrefix,
		schema.LoanPrefix, schema.PinPrefix, schema.HolderPrefix,
		schema.RebasedPrefix, schema.LeftFamilyPrefix,
		schema.TemplatePrefix, schema.BuildPrefix, schema.UserPrefix, schema.OwnerPrefix, schema.ReplacedPrefix, schema.StepUsePrefix,
		schema.SharingPrefix, schema.CopyPrefix, schema.OutlivedPrefix,
		schema.AgreedPrefix, schema.FormatKey, schema.JoinedPrefix, schema.StartPrefix, schema.LastStartPrefix, schema.StoresChangedKey,
		schema.RetiredPrefix, schema.RetiredChangedKey,
		schema.LabellingPrefix, schema.ExpiringPrefix, schema.RevokedPrefix, schema.TokenTimeKey, schema.RevokedChangedKey, schema.SeriesPrefix,
		schema.LifePrefix, schema.OlderLifePrefix,
		schema.ToldKeyPrefix, schema.AttemptPrefix, schema.SecretPrefix, schema.SecretsChangedPrefix, schema.EventPrefix,
		schema.HookTroublePrefix,
		schema.TenantPrefix, schema.TenantsChangedKey, schema.CounterPrefix, schema.SpentPrefix, schema.SpentTotalPrefix,
	},
}

func fateOf(key string) fate {
	sample := kv.Change{Key: key, Value: []byte(" {}")}
	op, err := (&rebuildRules{logs: newOldLogs()}).apply(sample)
	restored, _ := Restoring(1, noon, noon)(sample)
	switch kept := op.GetRequestPut(); {
	case !schema.Lasting(key):
		return fleeting
	case err == nil && kept == nil:
		return dropped
	case restored.Deleted:
		return originalOnly
	case err != nil || string(kept.Key) != key || !bytes.Equal(kept.Value, sample.Value):
		return reworked
	}
	return carried
}

// A new kind of key would be carried, whether or not that is right. So each constant that names one must be in the table.
func TestEachKindOfKeyHasTheFateOfItsRow(t *testing.T) {
	for want, keys := range fates {
		for _, key := range keys {
			equal(t, "the fate of "+key, fateOf(key), want)
		}
	}
	table := strings.FieldsFunc(string(must(os.ReadFile("key_fates_test.go"))), func(r rune) bool { return !unicode.IsLetter(r) })
	var files []string
	for _, dir := range []string{".", "schema", "storelist"} {
		files = append(files, must(filepath.Glob(dir+"/*.go"))...)
	}
	for _, file := range files {
		for _, declaration := range must(parser.ParseFile(token.NewFileSet(), file, nil, 0)).Decls {
			constants, ok := declaration.(*ast.GenDecl)
			if !ok || constants.Tok != token.CONST || strings.HasSuffix(file, "_test.go") {
				continue
			}
			for _, spec := range constants.Specs {
				name := spec.(*ast.ValueSpec).Names[0].Name
				namesKeys := strings.HasSuffix(name, "Prefix") || strings.HasSuffix(name, "Key") && !strings.HasSuffix(name, "PerKey")
				if namesKeys && !slices.Contains(table, name) {
					t.Errorf("%s: decide what a rebuild and a restore do with %s, and add it to the table", file, name)
				}
			}
		}
	}
}
