package actor

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// Tenant is a customer of the cluster. It owns every actor and template whose name begins with its Prefix,
// so no record has to name its owner, and all that it owns is one range of the registry.
type Tenant struct {
	Name string `json:"name"`
	// ID tells the tenant from earlier and later ones of its name.
	ID      string    `json:"id"`
	Created time.Time `json:"created"`
	Quotas  Quotas    `json:"quotas"`
	Ceiling Ceiling   `json:"limits"`
	// Full is set while the tenant was last found to store more than its quota.
	Full bool `json:"full"`
}

// Prefix returns what the names of the tenant's actors and templates begin with.
func (t Tenant) Prefix() string { return t.Name + "-" }

// Quotas bound all that a tenant has at one time. Zero stands for no bound.
type Quotas struct {
	Actors  int64 `json:"actors"`
	Stored  int64 `json:"stored_bytes"`
	Workers int   `json:"workers"`
}

// Ceiling is the most that a tenant may give one of its actors or templates.
type Ceiling struct {
	Memory      int64    `json:"memory"`
	Disk        int64    `json:"disk"`
	CPUs        float64  `json:"cpus"`
	AllowEgress []string `json:"allow_egress"`
	// Privileged lets the tenant's guests be privileged. Unlike the rest, it binds those that exist, and those that an admin makes.
	Privileged bool `json:"privileged,omitempty"`
}

// DefaultCeiling returns that of a new tenant. It is a judgement, and leaves room for the uploads of E2B's builds.
func DefaultCeiling() Ceiling {
	return Ceiling{Memory: 8 << 30, Disk: 32 << 30, CPUs: 8, AllowEgress: []string{"*"}}
}

// Over returns l, with each limit raised to the ceiling.
func (c Ceiling) Over(l Limits) Limits {
	l.Memory = max(l.Memory, c.Memory)
	l.Disk = max(l.Disk, c.Disk)
	l.CPUs = max(l.CPUs, c.CPUs)
	l.AllowEgress = slices.Concat(l.AllowEgress, c.AllowEgress)
	l.Privileged = l.Privileged || c.Privileged
	return l
}

// MayBePrivileged reports whether the tenant's guests may be privileged. The zero tenant stands for the admins.
func (t Tenant) MayBePrivileged() bool { return t.Name == "" || t.Ceiling.Privileged }

// CheckPrivileged refuses limits that would make an actor of the tenant's privileged, if it may not be. It binds admins too.
func (t Tenant) CheckPrivileged(l Limits) error {
	if !l.Privileged || t.MayBePrivileged() {
		return nil
	}
	return Errorf(Forbidden, `tenant %q may have no privileged actor: give this one "privileged": false, `+
		"or have an admin run torpor tenant set %[1]s --privileged", t.Name)
}

// These bound the other limits of a tenant's templates. They are judgements.
const (
	mostProcesses = 4096
	longestBusy   = 24 * time.Hour
)

// CheckSpec refuses a template that has more than the ceiling, or the secrets of another than owner.
func (c Ceiling) CheckSpec(s Spec, owner string) error {
	if s.Processes > mostProcesses || s.MaxBusy > longestBusy {
		return Errorf(Forbidden, "only an admin may give a template more than %d processes, or a --max-busy over %v", mostProcesses, longestBusy)
	}
	return LimitChange{To: s.Limits(), Owner: owner, Ceiling: c}.refuseRaise(c.Over(Limits{}))
}

// CheckNewActor refuses an actor whose limits, which come from the template or the actor of a name, pass the ceiling.
// Only an admin can have added other hosts to those, so a tenant that may reach the whole internet may reach them too.
func (c Ceiling) CheckNewActor(l Limits, kind, name string) error {
	l.EgressHeaders = nil
	if slices.Contains(c.AllowEgress, "*") {
		l.AllowEgress = nil
	}
	if err := (LimitChange{To: l, Ceiling: c}).refuseRaise(c.Over(Limits{})); err != nil {
		return Errorf(Forbidden, "%s %q gives more than the tenant may have (%v): give the actor lower limits", kind, name, err)
	}
	return nil
}

// CheckOtherProgram refuses to put a program of the tenant's choice in the place of a fixed one, if the actor has own limits which
// the tenant could not give a new actor of that template. An admin has given those to the fixed program. owner is as in LimitChange.
func (c Ceiling) CheckOtherProgram(template, own Limits, owner string) error {
	if err := (LimitChange{To: template.With(own), Ceiling: c, Owner: owner}).refuseRaise(c.Over(template)); err != nil {
		return Errorf(Forbidden, "the actor has no guest agent, and has limits that only an admin may give another program (%v): "+
			"take those off first", err)
	}
	return nil
}

// CheckStored refuses whatever could make a full tenant store more.
func (t Tenant) CheckStored() error {
	if !t.Full {
		return nil
	}
	return Errorf(OverQuota, "tenant %q stores more than its quota of %d bytes: delete some actors or templates, or have the quota raised",
		t.Name, t.Quotas.Stored)
}

// A tenant's name has few hyphens, so that a name can be of only few tenants. It is short, to leave room for the ids that Torpor draws.
const (
	maxTenantWords = 3
	maxTenantName  = 24
)

var (
	tenantPattern = regexp.MustCompile(`^[a-z0-9]+(-[a-z0-9]+){0,2}$`)
	// ReadyNames are those of the templates that Torpor makes by itself.
	ReadyNames = []string{"base", "code-interpreter-v1"}
)

// CheckTenantName refuses a name that no tenant can have.
func CheckTenantName(name string) error {
	if len(name) > maxTenantName || !tenantPattern.MatchString(name) {
		return Errorf(BadRequest, "%.80q is not a valid tenant's name: use up to %d lower-case letters and digits, "+
			"with at most two hyphens among them", name, maxTenantName)
	}
	wouldOwn := func(template string) bool { return strings.HasPrefix(template+"-", name+"-") }
	if slices.ContainsFunc(ReadyNames, wouldOwn) || wouldOwn(BuilderPrefix) || IsBuilders(name+"-") {
		return Errorf(BadRequest, "the name %q is kept for Torpor's own templates: give the tenant another", name)
	}
	return nil
}

// PossibleTenants returns the names of the tenants that would own an actor. At most one of them exists.
func PossibleTenants(id ID) (names []string) {
	for i := 1; i < min(len(id), maxTenantName+1) && len(names) < maxTenantWords; i++ {
		if id[i] == '-' {
			names = append(names, string(id[:i]))
		}
	}
	return names
}

// Sharing says what others than its owner may do with a template.
type Sharing struct {
	// Shared lets them make actors and templates of it. Each owner then gets a stored copy of its own.
	Shared bool `json:"shared,omitempty"`
	// SharePages has them all use the same stored pages, which saves each tenant's copy in the store, the caches and RAM. It is off
	// because a guest can then tell by timing which files another tenant has read. Turn it on for tenants who trust each other,
	// or who are very many. See journal/tenants.md.
	SharePages bool `json:"share_pages,omitempty"`
}

// WorkerClaim is what one node wants of a tenant's quota of workers. See package permits.
type WorkerClaim struct {
	Tenant string
	Quota  int
	// Wants counts the tenant's actors that have work to do, and InUse those that have a worker.
	// Holds counts the node's permits, or is InUse if that is more.
	Wants, InUse, Holds int
}
