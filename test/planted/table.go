package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// tableHead begins the table, which is the end of README.md.
const tableHead = "| promise | step | bug | test |\n|---|---|---|---|\n"

func formatTable() string {
	var text strings.Builder
	text.WriteString(tableHead)
	for _, b := range bugs {
		fmt.Fprintf(&text, "| %d | %s | `%s` | `%s` |\n", b.promise, b.step, b.name, b.test)
	}
	return text.String()
}

// writeTable replaces the table in README.md. It finds that file by the test that lies beside it.
func writeTable(source *tree) error {
	dir, err := source.findTest("TestTheTableListsEveryBug")
	if err != nil {
		return err
	}
	path := filepath.Join(source.root, dir, "README.md")
	readme, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	introduction, _, _ := strings.Cut(string(readme), tableHead)
	return os.WriteFile(path, []byte(introduction+formatTable()), 0o644)
}
