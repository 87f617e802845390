package main

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// Each command is a new process, so what its caller has seen of an actor is kept in a file. A caller is a session of
// processes: a terminal, a service or a job of cron. So one caller's warning does not use up another's.

// forgetCallerAfter is how long a caller's files are kept after it has last met an actor. It is a judgement.
const forgetCallerAfter = 30 * 24 * time.Hour

// swapSeenRollbacks notes that this command's caller has seen an actor's count of rollbacks. It returns the count that
// the caller had seen before, if that is known. The files only add warnings, so a command goes on without them.
func swapSeenRollbacks(cluster, id string, count uint64) (last uint64, known bool) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return 0, false
	}
	callers := filepath.Join(cache, "torpor", "rollbacks")
	caller := filepath.Join(callers, strconv.Itoa(callerID()))
	name := sha256.Sum256([]byte(cluster + " " + id))
	file := filepath.Join(caller, hex.EncodeToString(name[:16]))

	text, _ := os.ReadFile(file)
	last, err = strconv.ParseUint(string(text), 10, 64)
	if err == nil && last == count {
		return last, true
	}
	if _, missing := os.Stat(caller); missing != nil {
		forgetOldCallers(callers)
		_ = os.MkdirAll(caller, 0o700)
	}
	_ = os.WriteFile(file, strconv.AppendUint(nil, count, 10), 0o600)
	return last, err == nil
}

func forgetOldCallers(callers string) {
	entries, _ := os.ReadDir(callers)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > forgetCallerAfter {
			_ = os.RemoveAll(filepath.Join(callers, entry.Name()))
		}
	}
}
