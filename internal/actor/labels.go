package actor

import (
	"regexp"
	"strings"
	"time"
)

// Labelling is what a client has noted about an actor. It is no part of the record, since no request or wake needs it.
type Labelling struct {
	Labels map[string]string `json:"labels,omitempty"`
	// Expires, unless it is zero, is when the actor is deleted.
	Expires time.Time `json:"expires,omitzero"`
	// TTL is for a creation, and is not stored. Unless it is zero, Expires is counted again from the moment at which the actor is made.
	TTL time.Duration `json:"-"`
}

// IsZero reports whether there is neither a label nor an expiry.
func (l Labelling) IsZero() bool { return len(l.Labels) == 0 && l.Expires.IsZero() }

// Each label is a key of the registry's index, so they are few. Both bounds are judgements.
const (
	MaxLabels     = 16
	maxLabelValue = 256
)

var (
	labelKeyPattern = regexp.MustCompile(`^[A-Za-z0-9][\w./-]{0,62}$`)
	// labelValuePattern leaves out the comma, which separates the labels of a filter.
	labelValuePattern = regexp.MustCompile(`^[^,\p{Cc}]*$`)
)

// CheckLabels refuses labels that an actor cannot have.
func CheckLabels(labels map[string]string) error {
	if len(labels) > MaxLabels {
		return Errorf(BadRequest, "an actor may have %d labels", MaxLabels)
	}
	for key, value := range labels {
		if !labelKeyPattern.MatchString(key) {
			return Errorf(BadRequest, "%.80q is not a valid key of a label: use up to 63 letters, digits and _./-, and begin with no sign", key)
		}
		if len(value) > maxLabelValue || !labelValuePattern.MatchString(value) {
			return Errorf(BadRequest, "the value of the label %s may have %d bytes, with no comma or control character", key, maxLabelValue)
		}
	}
	return nil
}

// ParseLabels reads KEY=VALUE pairs that have commas between them.
func ParseLabels(text string) (map[string]string, error) {
	if text == "" {
		return nil, nil
	}
	labels := map[string]string{}
	for pair := range strings.SplitSeq(text, ",") {
		key, value, ok := strings.Cut(pair, "=")
		if _, twice := labels[key]; !ok || twice {
			return nil, Errorf(BadRequest, "write labels as KEY=VALUE, each key once, with commas between them, and not as %.80q", text)
		}
		labels[key] = value
	}
	return labels, CheckLabels(labels)
}

// Has reports whether the actor has each of some labels.
func (l Labelling) Has(labels map[string]string) bool {
	for key, want := range labels {
		if value, ok := l.Labels[key]; !ok || value != want {
			return false
		}
	}
	return true
}
