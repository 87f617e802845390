package main

import (
	"cmp"
	"go/scanner"
	"go/token"
	"slices"
)

// word is one token of Go. Code is compared word by word, so its layout and its comments do not matter.
type word struct {
	text   string
	isName bool
	offset int // offset is the word's place in its file.
}

// split returns the words of some code, which begins at an offset in its file.
func split(code string, offset int) []word {
	file := token.NewFileSet().AddFile("", -1, len(code))
	var s scanner.Scanner
	s.Init(file, []byte(code), nil, 0)
	var words []word
	for {
		position, kind, literal := s.Scan()
		if kind == token.EOF {
			return words
		}
		if kind != token.SEMICOLON {
			words = append(words, word{
				text:   cmp.Or(literal, kind.String()),
				isName: kind == token.IDENT,
				offset: offset + file.Offset(position),
			})
		}
	}
}

// match is a place where some code was found.
type match struct {
	start, end int               // start and end are offsets in the file.
	newNames   map[string]string // newNames maps each name in the wanted code to the one that the file now has.
}

// findAll returns the places in a declaration that have the wanted words.
func findAll(declaration, wanted []word, allowRenames bool) []match {
	var matches []match
	for i := 0; i+len(wanted) <= len(declaration); i++ {
		found := declaration[i : i+len(wanted)]
		if !allowRenames && found[0].text != wanted[0].text {
			continue // This spares nearly every call of compare.
		}
		newNames, ok := compare(found, wanted)
		if !ok {
			continue
		}
		exact := len(newNames) == 0
		if exact || allowRenames && looksRenamed(declaration, wanted, newNames) {
			last := found[len(found)-1]
			matches = append(matches, match{found[0].offset, last.offset + len(last.text), newNames})
		}
	}
	return matches
}

// compare reports whether two runs of words differ in nothing but names, each of which has one new name.
func compare(found, wanted []word) (newNames map[string]string, ok bool) {
	for i, w := range wanted {
		if found[i].text == w.text {
			continue
		}
		bothNames := w.isName && found[i].isName
		earlier, renamedBefore := newNames[w.text]
		if !bothNames || renamedBefore && earlier != found[i].text {
			return nil, false
		}
		if newNames == nil {
			newNames = map[string]string{}
		}
		newNames[w.text] = found[i].text
	}
	return newNames, true
}

// looksRenamed tells renamed code from other code of the same shape. The old names must be gone
// from the whole declaration, and at least as many names must have been kept as have changed.
func looksRenamed(declaration, wanted []word, newNames map[string]string) bool {
	if slices.ContainsFunc(declaration, func(w word) bool { return newNames[w.text] != "" }) {
		return false
	}
	kept := map[string]bool{}
	for _, w := range wanted {
		if w.isName && newNames[w.text] == "" {
			kept[w.text] = true
		}
	}
	return len(kept) >= len(newNames)
}

// rename gives some code its new names.
func rename(code string, newNames map[string]string) string {
	for _, w := range slices.Backward(split(code, 0)) {
		if newName := newNames[w.text]; newName != "" {
			code = code[:w.offset] + newName + code[w.offset+len(w.text):]
		}
	}
	return code
}
