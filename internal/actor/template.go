package actor

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// These are the values of a Spec that leaves them out.
const (
	DefaultPort   = 8080
	DefaultMemory = 1 << 30
	DefaultDisk   = 4 << 30
	DefaultCPUs   = 4
)

// AgentProgram is where a template has the guest agent.
const AgentProgram = "/.torpor/agent"

// HasAgent reports whether the guest agent is the first process. Whoever may call such an actor can run any command there.
func (s Spec) HasAgent() bool { return len(s.Command) > 0 && s.Command[0] == AgentProgram }

// Provenance says what a template was made from. Torpor keeps it for people and tools, and never acts on it.
type Provenance struct {
	// Source is an image's reference, or the name of a folder, a tar or a Dockerfile.
	Source string `json:"source,omitempty"`
	// Digest is that of the image, or of a build's steps. Without either, it is that of the tar that was sent.
	Digest string `json:"digest,omitempty"`
	// Tag and E2BBuild are set if E2B's SDK made the template. E2BBuild is the id that the SDK was given for the build.
	Tag      string `json:"tag,omitempty"`
	E2BBuild string `json:"e2b_build,omitempty"`
	// E2BName is the name that the SDK gave it, unless that is its own.
	E2BName string `json:"e2b_name,omitempty"`
}

// TemplateRequest asks for a template. A tar stream of files goes with it.
type TemplateRequest struct {
	Spec
	Provenance
	// From names a template whose files the new one starts with, and shares in the store. The tar is unpacked over them.
	From string `json:"from,omitempty"`
	// FromID, unless it is zero, refuses the request if the name From has moved to another template than this.
	FromID UID `json:"from_id,omitzero"`
	// Replace moves the name to the new template if another has it. That one's actors keep it.
	Replace bool `json:"replace,omitempty"`
	// AsIs gives the new template the settings, files and memory of From. Nothing is unpacked, and nothing boots.
	AsIs bool `json:"as_is,omitempty"`
	// Also has more names, each with its Provenance.Tag. They get templates just like this one, in the same step.
	Also map[string]string `json:"also,omitempty"`
}

// MaxNamesAtOnce bounds the templates that one TemplateRequest makes, so that they fit in one transaction.
const MaxNamesAtOnce = 20

// BuilderPrefix begins the names of the actors that run a build's steps, and of the templates that are the build cache.
// They hold whatever a build was given, so only an admin may use such a name. Those of a tenant's builds have its prefix first.
const BuilderPrefix = "torpor-build-"

// IsBuilders reports whether the name of an actor or a template is reserved for builds.
func IsBuilders(name string) bool { return strings.Contains("-"+name, "-"+BuilderPrefix) }

// IsPrivate reports whether the template is only for the tokens that would allow an actor of its name.
func (t Template) IsPrivate() bool { return t.Snapshot || IsBuilders(t.Name) }

// CheckReplaceable refuses to move the name of a snapshot, which holds an actor's work, or of a template that has lost its own.
func (t Template) CheckReplaceable() error {
	switch {
	case t.Snapshot:
		return Errorf(Conflict, "template %q is a snapshot, which cannot be replaced: delete it first, or use another name", t.Name)
	case t.Replaced:
		return Errorf(Conflict, "template %q is an earlier build, which its actors keep: use another name", t.Name)
	}
	return nil
}

// CachedStep is an entry of the build cache: a template that holds the files as one step of a build left them.
type CachedStep struct {
	Name string `json:"name"`
	ID   UID    `json:"id,omitzero"`
	// Of is the actor that ran the step, unless the step only imported files.
	Of ID `json:"of,omitempty"`
	// Step is the instruction, and Bytes is about how much it added to the files. The builder reports both.
	Step    string    `json:"step,omitempty"`
	Bytes   int64     `json:"bytes,omitempty"`
	Created time.Time `json:"created,omitzero"`
	Used    time.Time `json:"used,omitzero"`
}

// maxProvenance bounds each text of a Provenance, and a CachedStep's instruction.
const maxProvenance = 512

// Check refuses a text that is too long for the registry.
func (p Provenance) Check() error {
	return checkShort(p.Source, p.Digest, p.Tag, p.E2BBuild, p.E2BName)
}

// Check refuses a report that is not about the build cache.
func (s CachedStep) Check() error {
	if !IsBuilders(s.Name) || s.Bytes < 0 {
		return Errorf(BadRequest, "a cached step has a name that begins with %s, and no fewer than 0 bytes", BuilderPrefix)
	}
	if err := CheckName("template name", s.Name); err != nil {
		return err
	}
	return checkShort(s.Step)
}

func checkShort(texts ...string) error {
	for _, text := range texts {
		if len(text) > maxProvenance {
			return Errorf(BadRequest, "%.40q is over %d bytes long", text, maxProvenance)
		}
	}
	return nil
}

// PackSizes has the size of each of some packs, in bytes.
type PackSizes map[PackID]int64

// IDs returns the packs, in order.
func (ps PackSizes) IDs() []PackID { return slices.SortedFunc(maps.Keys(ps), PackID.Compare) }

// Total returns the sum of their sizes.
func (ps PackSizes) Total() (bytes int64) {
	for _, size := range ps {
		bytes += size
	}
	return bytes
}
