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
		catalogPrefix, backupPrefix, slowPaceKey, interimTurnKey, claimKey, generationKey, interimKey, markKey, skippedKey, troubleKey, writerKey,
		nodePrefix, rejoinedPrefix, accuserPrefix, lastBeatPrefix, logLengthsPrefix, identityKey, filledStartsKey, storeListPrefix,
		expectedPrefix, buildLogPrefix, coldCursorKey, upkeepPrefix, roomClaimsPrefix, scrubPrefix, checkPrefix, partPrefix,
	},
	dropped: {clusterKey, floorKey, gonePrefix, storePrefix, logPrefix},
	originalOnly: {
		usedStorePrefix, gapPrefix, aheadPrefix, coldPrefix, coldPlaceKey, movePrefix, coldClaimKey, admittedHomePrefix, waitingHomePrefix,
		tokenPrefix, tenantTokenPrefix, restoreKey, coldBeatKey,
	},
	reworked: {recordPrefix, familyPrefix, garbagePrefix, timersPrefix, workspacePrefix},
	carried: {
		deletionPrefix, entryPrefix, lostPrefix, rebootedPrefix, forkedPrefix, precedencePrefix, crashOutputPrefix, exportPrefix,
		duePrefix, lastTimerPrefix, fallbackTimersPrefix, clockKey, labelPrefix, labelledPrefix, loanPrefix, pinPrefix, holderPrefix,
		rebasedPrefix, leftFamilyPrefix,
		templatePrefix, buildPrefix, userPrefix, ownerPrefix, replacedPrefix, stepUsePrefix, sharingPrefix, copyPrefix, outlivedPrefix,
		agreedPrefix, formatKey, joinedPrefix, startPrefix, lastStartPrefix, storesChangedKey, retiredPrefix, retiredChangedKey,
		labellingPrefix, expiringPrefix, revokedPrefix, tokenTimeKey, revokedChangedKey, seriesPrefix, lifePrefix, olderLifePrefix,
		toldKeyPrefix, attemptPrefix, secretPrefix, secretsChangedPrefix, eventPrefix, hookTroublePrefix,
		tenantPrefix, tenantsChangedKey, counterPrefix, spentPrefix, spentTotalPrefix,
	},
}

func fateOf(key string) fate {
	sample := Change{Key: key, Value: []byte(" {}")}
	op, err := (&rebuildRules{logs: newOldLogs()}).apply(sample)
	restored, _ := Restoring(1, noon, noon)(sample)
	switch kept := op.GetRequestPut(); {
	case !lasting(key):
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
	for _, file := range must(filepath.Glob("*.go")) {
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
