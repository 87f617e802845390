// Package schema lays out the registry's keys. Every prefix is a constant here, beside the rest of its key and its value.
// Lasting says which keys the store's catalog keeps.
//
// A new kind of key needs a row in the table of ../key_fates_test.go, which says what a rebuild and a restore do with it.
package schema

import (
	"crypto/rand"
	"encoding/binary"
	"hash/crc32"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

// Each line gives the rest of the key, and then the value. Numbers and uids in keys are big-endian bytes.
// Package heartbeat has the prefix "h/".
const (
	RecordPrefix      = "a/"  // ID → an actor's record
	BuildPrefix       = "b/"  // UID → a template that is being built
	AgreedPrefix      = "c/"  // KEY → the value that Agree settled on
	DeletionPrefix    = "d/"  // a hash of ID → the uid of the latest actor with such an id to be deleted, and a nonce
	EntryPrefix       = "e/"  // UID SEQ → a delivered request that no checkpoint holds yet
	FamilyPrefix      = "f/"  // FAMILY → nothing, or RebuiltFamily; the family began in this registry
	GarbagePrefix     = "g/"  // UID REVISION → a note of garbage
	GonePrefix        = "go/" // UID → nothing; that owner is from before a rebuild, and has been deleted if it has no record
	JoinedPrefix      = "j/"  // NAME → nothing; written when a node of that name starts, joins or leaves
	RejoinedPrefix    = "jr/" // NAME → nothing; written when a node of that name takes a new lease
	ExpectedPrefix    = "je/" // NAME → an expectedNode
	AccuserPrefix     = "ja/" // NAME → the name of the latest node to find a node of that name silent
	LostPrefix        = "l/"  // UID NUMBER → a page of the ranges of requests that crashes have undone
	RebootedPrefix    = "lr/" // UID KEY → the count of rollbacks once another reboot or rewind had followed the one with that key
	NodePrefix        = "n/"  // NAME 0 BOOT → a node, while it has a lease
	FloorKey          = "r"   // → the first fence since the latest rebuild
	StorePrefix       = "s/"  // NAME → a store server
	StoresChangedKey  = "sc"  // → a nonce; written with each change to a store server
	FilledStartsKey   = "sf"  // → the starts of the store servers since which the packs were last seen to have all their copies
	TemplatePrefix    = "t/"  // NAME → a template
	UserPrefix        = "u/"  // FAMILY, the rest of the UID → the ID of an actor that uses that family's template
	OwnerPrefix       = "v/"  // UID → a template's name
	TimersPrefix      = "w/"  // UID → an actor's timers
	DuePrefix         = "x/"  // SHARE TIME UID → the ID of an actor whose next timer is due at that time
	LastTimerPrefix   = "y/"  // a hash of ID → nothing; written when such an actor's last timer is removed
	CrashOutputPrefix = "z/"  // SLOT UID → the end of the output of the actor's last guest that crashed, encrypted
	TokenPrefix       = "tk/" // ID → a token that was issued
	RevokedPrefix     = "tr/" // ID → nothing; that token is revoked
	UsedStorePrefix   = "su/" // NAME → the address of a store server that held data before any node had started on this registry
	GapPrefix         = "sg/" // NUMBER → the numbers of the catalog that a rebuild has skipped, which end at that one
	AheadPrefix       = "sa/" // NAME → the address of a store server that has an object with such a number
	StoreListPrefix   = "sl/" // a hash → a date, and a list of store servers of which this registry omits some
	RetiredPrefix     = "br/" // BUILD → nothing; that sandbox build is retired
	RetiredChangedKey = "brc" // → a nonce; written with each change to the retired builds
	TokenTimeKey      = "tkc" // → the time by the clock of the last machine that issued a token
	RevokedChangedKey = "trc" // → nothing; written with each revocation
	SeriesPrefix      = "tg/" // a tenant's id, if any, and a hash of a token's name → the name of the current series of such a token's calls
)

// These keep what an actor's record has no room for, and go with the actor.
const (
	FallbackTimersPrefix = "wf/" // UID → the timers that the actor's fallbacks remember
	ForkedPrefix         = "lf/" // UID CALL → the checkpoint and the count of rollbacks of that fork or snapshot
	PrecedencePrefix     = "ap/" // UID → nothing; the actor's steps are to wait for another write
)

func PrecedenceKey(uid actor.UID) string { return PrecedencePrefix + string(uid[:]) }

func ForksOf(uid actor.UID) Span { return Prefixed(ForkedPrefix + string(uid[:])) }

func ForkedKey(uid actor.UID, call uint64) string { return ForksOf(uid).From + BigEndian(call) }

func FallbackTimersKey(uid actor.UID) string { return FallbackTimersPrefix + string(uid[:]) }

// These are for nodes' logs, and outlive their leases. NODE is the node's key.
const (
	LogPrefix        = "lg/" // NODE → the node's log, or nothing
	LogLengthsPrefix = "ll/" // NODE → what that log's keepers had synced at the node's last heartbeat
)

func LogKey(h actor.Holder) string        { return LogPrefix + NodeKey(h) }
func LogLengthsKey(h actor.Holder) string { return LogLengthsPrefix + NodeKey(h) }

// These are for templates that are built again and again.
const (
	ReplacedPrefix = "tf/" // UID → the former name of a template whose own name has moved to another
	StepUsePrefix  = "tu/" // NAME → the last use of that template of the build cache
	BuildLogPrefix = "tl/" // ID 0 NUMBER → an entry of the log of a build that E2B's SDK asked for, encrypted; ID 1 FATE → nothing
)

func ReplacedKey(uid actor.UID) string { return ReplacedPrefix + string(uid[:]) }

// These are for actors that have another template than they began with. See rebase.go.
const (
	RebasedPrefix    = "ub/" // FAMILY UID → the ID of such an actor, which uses that family's template
	LeftFamilyPrefix = "ul/" // UID → nothing; that template was deleted while such actors of its family were left
)

func RebasedOnto(uid actor.UID) Span { return Prefixed(RebasedPrefix + string(uid[ownBytes:])) }
func RebasedKey(rec actor.Record) string {
	return RebasedOnto(rec.TemplateFamily()).From + string(rec.UID[:])
}

// RewindsOnto has the keys by which rewinds keep a template that they will give an actor. It lies within RebasedOnto,
// and after every RebasedKey there, so whatever deletes a template takes them for its users.
func RewindsOnto(uid actor.UID) Span {
	return Prefixed(RebasedOnto(uid).From + strings.Repeat("\xff", len(uid)+1))
}

func LeftFamilyKey(uid actor.UID) string { return LeftFamilyPrefix + string(uid[:]) }

// These are for what must not outlast an actor's life, or a history of the cluster. See lives.go and revisions.go.
const (
	LifePrefix      = "ta/" // ID → the life of the tokens for that actor
	OlderLifePrefix = "to/" // ID → nothing; the tokens for that actor that have no life still hold
	OutlivedPrefix  = "tx/" // NAME → nothing; the template of that name has outlived an actor that had the name as its id
	StartPrefix     = "ns/" // START → whether that start of a node has ended
	LastBeatPrefix  = "nb/" // START → nothing; written with each heartbeat of a start that has not ended
	LastStartPrefix = "nl/" // NAME → the key of that node's latest start
)

func LifeKey(id actor.ID) string      { return LifePrefix + string(id) }
func OlderLifeKey(id actor.ID) string { return OlderLifePrefix + string(id) }
func OutlivedKey(name string) string  { return OutlivedPrefix + name }
func StartKey(start uint64) string    { return StartPrefix + BigEndian(start) }

// These keep the packs that forks and snapshots share. PIN is the name of the pack that holds the pinned checkpoint's root.
// A loan is the part of a pin that belongs to one owner.
const (
	LoanPrefix   = "o/" // UID, whether the pin is of another's checkpoint, PIN → the packs of that owner which the pin keeps
	PinPrefix    = "p/" // PIN → all the packs that it keeps
	HolderPrefix = "q/" // PIN UID → nothing; that fork or snapshot holds the pin
)

// These are for the actors that E2B's API has made.
const (
	LabelPrefix     = "i/"  // a hash of a label, AGE ID → nothing
	WorkspacePrefix = "k/"  // ID → workspace
	ToldKeyPrefix   = "kt/" // UID, a hash of an API key → the count of rollbacks that the key has been told of
	AttemptPrefix   = "ki/" // SHARD DAY, hashes of an owner and of an idempotency key → the attempt that has that key
	ClockKey        = "ck"  // → the service clock
)

// These are for the secrets that nodes add to guests' requests.
const (
	SecretPrefix         = "sk/" // OWNER 0 NAME → a secret, with its value encrypted
	SecretsChangedPrefix = "sw/" // a hash of OWNER → a nonce, or nothing; written with each change to such an owner's secrets
)

func SecretsOf(owner string) Span         { return Prefixed(SecretPrefix + owner + "\x00") }
func SecretKey(owner, name string) string { return SecretsOf(owner).From + name }

// SecretsChangedKey is what each write of a secret is conditional on, so that a late copy cannot bring back a deleted one.
func SecretsChangedKey(owner string) string { return SecretsChangedPrefix + BucketOf(actor.ID(owner)) }

// These say how far the store's catalog has come. See package catalog.
const (
	CatalogPrefix  = "m/"
	ClaimKey       = "m/claim"       // → the latest claim's ID; the key's version counts the claims
	DisputeKey     = "m/dispute"     // → what a node has seen that this registry and the store both lack
	GenerationKey  = "m/generation"  // → a number
	InterimKey     = "m/interim"     // → Mark, of the segments that may have only two copies
	MarkKey        = logmark.MarkKey // → Mark
	SkippedKey     = "m/skipped"     // → the number of claims that SkipClaims has left out
	TroubleKey     = "m/trouble"     // → why the store refuses the catalog
	SlowPaceKey    = "m/slow-pace"   // → kv.CatalogState.SlowPace
	InterimTurnKey = "m/turn"        // → a nonce, while a node tries to put an interim segment
	WriterKey      = "m/writer"      // → the writer's name, or nothing
)

func WorkspaceKey(id actor.ID) string { return WorkspacePrefix + string(id) }

// IdentityKey has a random value, which a rebuild replaces.
const IdentityKey = logmark.IdentityKey

// ClusterKey has a random value that, unlike the identity, a rebuild keeps.
const ClusterKey = logmark.ClusterKey

// FormatKey holds the format that the cluster writes. A node of format 4 heeds it too.
const FormatKey = logmark.FormatKey

// Rebuilding begins the identity of a registry that is half rebuilt.
const Rebuilding = logmark.Rebuilding

// Family is the tail of a template's uid, which its actors' uids share. So one index
// finds both an actor by its uid and the users of a template, and a pack's
// name says which registry it belongs to.
type Family [6]byte

// RebuiltFamily marks a family that began before the latest rebuild.
const RebuiltFamily = "rebuilt"

// ownBytes is the length of the part of a uid that comes before its family.
const ownBytes = len(actor.UID{}) - len(Family{})

func FamilyOf(uid actor.UID) Family { return Family(uid[ownBytes:]) }

func NewTemplateUID() (uid actor.UID) {
	rand.Read(uid[:])
	return uid
}

// NewActorUID returns a random uid in the same family as relative.
func NewActorUID(relative actor.UID) actor.UID {
	uid := relative
	rand.Read(uid[:ownBytes])
	return uid
}

// BigEndian returns n as eight big-endian bytes, so that keys sort by it.
func BigEndian(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

func RecordKey(id actor.ID) string   { return RecordPrefix + string(id) }
func BuildKey(uid actor.UID) string  { return BuildPrefix + string(uid[:]) }
func OwnerKey(uid actor.UID) string  { return OwnerPrefix + string(uid[:]) }
func GoneKey(uid actor.UID) string   { return GonePrefix + string(uid[:]) }
func TimersKey(uid actor.UID) string { return TimersPrefix + string(uid[:]) }
func FamilyKey(uid actor.UID) string { return FamilyPrefix + string(uid[ownBytes:]) }
func UsersOf(uid actor.UID) Span     { return Prefixed(UserPrefix + string(uid[ownBytes:])) }
func UserKey(uid actor.UID) string   { return UsersOf(uid).From + string(uid[:ownBytes]) }
func EntriesOf(uid actor.UID) Span   { return Prefixed(EntryPrefix + string(uid[:])) }
func LostOf(uid actor.UID) Span      { return Prefixed(LostPrefix + string(uid[:])) }
func BootsOf(node string) Span       { return Prefixed(NodePrefix + node + "\x00") }
func NodeKey(h actor.Holder) string  { return BootsOf(h.Node).From + BigEndian(h.Boot) }

func EntryKey(uid actor.UID, seq actor.Seq) string {
	return EntriesOf(uid).From + BigEndian(uint64(seq))
}

func LostKey(uid actor.UID, page uint64) string { return LostOf(uid).From + BigEndian(page) }

func RebootsOf(uid actor.UID) Span { return Prefixed(RebootedPrefix + string(uid[:])) }

func RebootedKey(uid actor.UID, key uint64) string { return RebootsOf(uid).From + BigEndian(key) }

// GarbageKey takes the revision that the transaction is conditional on, so no two notes share a key.
func GarbageKey(owner actor.UID, revision int64) string {
	return GarbagePrefix + string(owner[:]) + BigEndian(uint64(revision))
}

// StrandedKey is the key of the note for the packs of an incarnation that a rebuild has ended.
func StrandedKey(first actor.PackID) string {
	return GarbagePrefix + string(first.Owner[:]) + BigEndian(uint64(first.Fence)) + "stranded"
}

// DeletedKey is the key of the note that an owner's deletion leaves, if it may have lent packs.
func DeletedKey(owner actor.UID) string { return GarbagePrefix + string(owner[:]) + DeletedSuffix }

const DeletedSuffix = "deleted"

// PackKey leaves the nonce out, since in one registry's history a fence has only one.
func PackKey(p actor.PackID) string {
	return string(p.Owner[:]) + BigEndian(uint64(p.Fence)) + string(binary.BigEndian.AppendUint32(nil, p.N))
}

func PinKey(pin actor.PackID) string                   { return PinPrefix + PackKey(pin) }
func HoldersOf(pin actor.PackID) Span                  { return Prefixed(HolderPrefix + PackKey(pin)) }
func HolderKey(pin actor.PackID, uid actor.UID) string { return HoldersOf(pin).From + string(uid[:]) }
func LoansOf(owner actor.UID) Span                     { return Prefixed(LoanPrefix + string(owner[:])) }

// LoanKey puts the pins of an owner's own checkpoints first, since they keep the most of its packs.
func LoanKey(owner actor.UID, pin actor.PackID) string {
	if pin.Owner == owner {
		return LoansOf(owner).From + "0" + PackKey(pin)
	}
	return LoansOf(owner).From + "1" + PackKey(pin)
}

// DeletionKey is the key of a tombstone. A creation is conditional on it, so that a late copy cannot undo a deletion.
// Many ids share one, so that tombstones never need collecting. It is also the batch key of every write to those ids.
func DeletionKey(id actor.ID) string { return DeletionPrefix + BucketOf(id) }

// LastTimerKey is a tombstone of the same kind, which keeps a late copy from bringing back a timer.
func LastTimerKey(id actor.ID) string { return LastTimerPrefix + BucketOf(id) }

// CallerKey has a caller's current series. Many callers of one owner share one, so that these keys need only go with a tenant.
func CallerKey(caller string) string {
	return SeriesPrefix + actor.TenantOfCaller(caller) + BucketOf(actor.ID(caller))
}

// BucketOf hashes an id into one of 1,024 buckets.
func BucketOf(id actor.ID) string {
	return string(binary.BigEndian.AppendUint16(nil, uint16(crc32.ChecksumIEEE([]byte(id))%1024)))
}

// CrashOutputSlot holds the crash output of one actor at a time, so that two million crashes cannot fill
// the registry. There are 65,536 slots, and the actors that share one also share their batch key.
func CrashOutputSlot(rec actor.Record) Span {
	return Prefixed(CrashOutputPrefix + BucketOf(rec.ID) + string([]byte{rec.UID[0] % 64}))
}

func CrashOutputKey(rec actor.Record) string { return CrashOutputSlot(rec).From + string(rec.UID[:]) }
