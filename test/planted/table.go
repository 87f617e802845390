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

// printPlaces is for `make test-affected`. What it cannot find is left empty, and TestEveryBugStillApplies says why.
func printPlaces(source *tree) {
	for _, b := range bugs {
		file, _, _ := source.plant(b)
		dir, _ := source.findTest(b.test)
		function, _, _ := strings.Cut(b.test[strings.Index(b.test, "Test"):], "/")
		fmt.Printf("%s\t%s\t%s\n", file, dir, function)
	}
}
