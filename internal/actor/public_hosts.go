package actor

import (
	"slices"
	"strings"
	"unicode"
)

// A host that is named outright may be a private one, since a node looks in its /etc/hosts first. A name that ends with a dot is
// asked only of DNS, and then leads only to public addresses. So whoever may give the whole internet may also give such a name.

// IsInternalHost reports whether a name, in small letters and with no last dot, is of a kind that no stranger can own.
func IsInternalHost(name string) bool {
	return !strings.Contains(name, ".") ||
		strings.HasSuffix(name, ".internal") ||
		strings.HasSuffix(name, ".local") ||
		strings.HasSuffix(name, ".home.arpa")
}

// withoutLastDot returns the form of an entry that reaches at least as much.
func withoutLastDot(entry string) string {
	host, _, _ := strings.Cut(entry, ":")
	return strings.TrimSuffix(host, ".") + entry[len(host):]
}

// asPartOfInternet returns an entry of AllowEgress in a form that reaches no more than the ceiling's * does, or "" if it has none.
func (c Ceiling) asPartOfInternet(entry string) string {
	host, _, _ := strings.Cut(entry, ":")
	port := entry[len(host):]
	name := strings.TrimSuffix(host, ".")
	switch {
	case !slices.Contains(c.AllowEgress, "*") && !slices.Contains(c.AllowEgress, "*"+port):
		return ""
	case strings.HasPrefix(host, "*"):
		return entry
	case IsInternalHost(strings.ToLower(name)) || !strings.ContainsFunc(name, unicode.IsLetter):
		return ""
	}
	return name + "." + port
}

// Narrow returns entries, with those that only the ceiling's * could allow in the form in which it does. held has entries that need none.
func (c Ceiling) Narrow(entries, held []string) []string {
	entries = slices.Clone(entries)
	for i, entry := range entries {
		isGiven := slices.Contains(c.AllowEgress, entry) || slices.Contains(held, entry)
		if part := c.asPartOfInternet(entry); part != "" && !isFilters(entry) && !isGiven {
			entries[i] = part
		}
	}
	return entries
}
