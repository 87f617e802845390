package actor

import (
	"slices"
	"strings"
)

// An actor's own limits outlive a change of its template. So they hold only what their author asked for and could give.
// What the actor has merely from its template is stored as a reference to that, which Limits.With resolves.
// See journal/own-limits.md.

// These begin an entry of an actor's own AllowEgress. ofTemplate may also begin the Host of one of its own headers.
const (
	// ofTemplate counts only while the template gives what follows it. Alone, it stands for all that the template gives,
	// but for a filter and rules.
	ofTemplate = "template="
	// ofTemplateOrPublic is the same, but its host stays a part of the public internet if the template does not give it.
	ofTemplateOrPublic = "template-or-public="
)

// referencesFormat is the first format whose processes resolve those.
const referencesFormat = 11

// IsRule reports whether the header comes from a rule of E2B's API.
func (h EgressHeader) IsRule() bool { return h.Encrypted != "" }

// splitRules parts the headers that Torpor's own API has set from E2B's rules.
func splitRules(headers []EgressHeader) (others, rules []EgressHeader) {
	for _, h := range headers {
		if h.IsRule() {
			rules = append(rules, h)
		} else {
			others = append(others, h)
		}
	}
	return others, rules
}

// With returns the limits of an actor whose template has l.
func (l Limits) With(own Limits) Limits {
	if slices.ContainsFunc(own.AllowEgress, isReference) {
		var entries []string
		for _, entry := range own.AllowEgress {
			entries = append(entries, l.resolveEntry(entry)...)
		}
		own.AllowEgress = entries
	}
	if slices.ContainsFunc(own.EgressHeaders, func(h EgressHeader) bool { return isReference(h.Host) }) {
		var headers []EgressHeader
		for _, h := range own.EgressHeaders {
			headers = append(headers, l.resolveHeader(h)...)
		}
		own.EgressHeaders = headers
	}
	return l.replace(own)
}

func isReference(entry string) bool {
	return strings.HasPrefix(entry, ofTemplate) || strings.HasPrefix(entry, ofTemplateOrPublic)
}

// resolveEntry returns what an entry of an actor's own stands for, if its template has l.
func (l Limits) resolveEntry(entry string) []string {
	if !isReference(entry) {
		return []string{entry}
	}
	reach, _ := SplitEgress(l.AllowEgress)
	_, host, _ := strings.Cut(entry, "=")
	switch {
	case entry == ofTemplate:
		return reach
	case holdsEntry(reach, host):
		return []string{host}
	case strings.HasPrefix(entry, ofTemplateOrPublic):
		reach = []string{"*"}
	}
	if part := (Ceiling{AllowEgress: reach}).asPartOfInternet(host); part != "" {
		return []string{part}
	}
	return nil
}

// holdsEntry reports whether a list has an entry, or its form that reaches at least as much.
func holdsEntry(entries []string, entry string) bool {
	return slices.Contains(entries, entry) || slices.Contains(entries, withoutLastDot(entry))
}

// resolveHeader is resolveEntry for a header.
func (l Limits) resolveHeader(h EgressHeader) []EgressHeader {
	if h.Host == ofTemplate {
		others, _ := splitRules(l.EgressHeaders)
		return others
	}
	host, refers := strings.CutPrefix(h.Host, ofTemplate)
	h.Host = host
	if refers && !slices.Contains(l.EgressHeaders, h) {
		return nil
	}
	return []EgressHeader{h}
}

// toStore returns the part of a change that becomes the actor's own, in its stored form.
//
// Preconditions: c.To is its own Target, and has been allowed.
func (c LimitChange) toStore(own Limits) Limits {
	to := c.To
	if c.OnlyLower {
		to = c.withoutRepeats(c.Template.With(own))
	}
	switch {
	case WrittenFormat() < referencesFormat:
		return to
	case c.SetsFilter:
		return filterAndRulesOver(own, to)
	case c.OnlyLower:
		to.AllowEgress = slices.Clone(to.AllowEgress)
		for i, entry := range to.AllowEgress {
			to.AllowEgress[i] = c.storedEntry(own, entry)
		}
		to.EgressHeaders = slices.Clone(to.EgressHeaders)
		for i, h := range to.EgressHeaders {
			if h.Owner != c.Owner && !slices.Contains(own.EgressHeaders, h) {
				to.EgressHeaders[i].Host = ofTemplate + h.Host
			}
		}
	}
	return to
}

// withoutRepeats returns To, without the numbers and the privilege that the caller may name only because the actor has them now.
func (c LimitChange) withoutRepeats(now Limits) Limits {
	to := c.To
	if to.Memory == now.Memory && to.Memory > c.Ceiling.Memory {
		to.Memory = 0
	}
	if to.Disk == now.Disk && to.Disk > c.Ceiling.Disk {
		to.Disk = 0
	}
	if to.CPUs == now.CPUs && to.CPUs > c.Ceiling.CPUs {
		to.CPUs = 0
	}
	if to.Privileged && !c.Ceiling.Privileged {
		to.Privileged, to.SetsPrivileged = false, false
	}
	return to
}

// storedEntry returns the stored form of an entry of To, for a caller that is no admin.
func (c LimitChange) storedEntry(own Limits, entry string) string {
	part := c.Ceiling.asPartOfInternet(entry)
	if isFilters(entry) || part == entry || holdsEntry(c.Ceiling.AllowEgress, entry) || holdsEntry(own.AllowEgress, entry) {
		return entry
	}
	if part != "" {
		return ofTemplateOrPublic + entry
	}
	for _, stored := range own.AllowEgress {
		if strings.HasPrefix(stored, ofTemplateOrPublic) && holdsEntry(c.Template.resolveEntry(stored), entry) {
			return ofTemplateOrPublic + entry
		}
	}
	return ofTemplate + entry
}

// filterAndRulesOver returns the change that lays to's filter and rules over the actor's own lists, or else over its template's.
func filterAndRulesOver(own, to Limits) Limits {
	if to.SetsEgress {
		reach, _ := SplitEgress(own.AllowEgress)
		if !own.SetsEgress {
			reach = []string{ofTemplate}
		}
		_, filter := SplitEgress(to.AllowEgress)
		to.AllowEgress = filter.Over(reach)
	}
	if to.SetsHeaders {
		others, _ := splitRules(own.EgressHeaders)
		if !own.SetsHeaders {
			others = []EgressHeader{{Host: ofTemplate}}
		}
		_, rules := splitRules(to.EgressHeaders)
		to.EgressHeaders = append(others, rules...)
	}
	return to
}

// Before format 11, E2B's API stored a sandbox's filter and rules with copies of its template's lists.
// Such a list can be told only while the actor has its first template.

// copiedLists reports which of r's own lists are such copies.
func (r Record) copiedLists(template Limits) (hosts, headers bool) {
	own := r.Limits
	reach, _ := SplitEgress(own.AllowEgress)
	others, rules := splitRules(own.EgressHeaders)
	isUpdated := r.Background && own.SetsEgress && own.SetsHeaders // An update sets both lists, even if it asks for nothing.
	if r.TemplateUID != (UID{}) || len(reach) == len(own.AllowEgress) && len(rules) == 0 && !isUpdated {
		return false, false
	}
	givenReach, _ := SplitEgress(template.AllowEgress)
	givenHeaders, _ := splitRules(template.EgressHeaders)
	// An empty list takes nothing along to another template, and may be meant to keep that one's out.
	hosts = len(reach) > 0 && slices.Equal(reach, givenReach)
	headers = len(own.EgressHeaders) > 0 && slices.Equal(others, givenHeaders)
	return hosts, headers
}

// LimitsAsAsked returns r's own limits, with references in place of the lists that were copied from its template.
// The actor has the same limits with either, until it gets another template.
func (r Record) LimitsAsAsked(template Limits) Limits {
	if WrittenFormat() < referencesFormat {
		return r.Limits
	}
	copied := r.Limits
	copied.SetsEgress, copied.SetsHeaders = r.copiedLists(template)
	return r.Limits.replace(filterAndRulesOver(Limits{}, copied))
}

// CheckMayLeave refuses another template to an actor whose copies of this one's lists cannot be taken off yet.
func (r Record) CheckMayLeave(template Limits) error {
	if hosts, headers := r.copiedLists(template); hosts || headers {
		return RequireFormat(referencesFormat, "another template for a sandbox whose network has been narrowed")
	}
	return nil
}
