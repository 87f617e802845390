package registry

import (
	"crypto/rand"
	"encoding/binary"
	"hash/crc32"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

// Each line gives the rest of the key, and then the value. Numbers and uids in keys are big-endian bytes.
// Package heartbeat has the prefix "h/".
const (
	recordPrefix      = "a/"  // ID → an actor's record
	buildPrefix       = "b/"  // UID → a template that is being built
	agreedPrefix      = "c/"  // KEY → the value that Agree settled on
	deletionPrefix    = "d/"  // a hash of ID → the uid of the latest actor with such an id to be deleted, and a nonce
	entryPrefix       = "e/"  // UID SEQ → a delivered request that no checkpoint holds yet
	familyPrefix      = "f/"  // FAMILY → nothing, or rebuiltFamily; the family began in this registry
	garbagePrefix     = "g/"  // UID REVISION → a note of garbage
	gonePrefix        = "go/" // UID → nothing; that owner is from before a rebuild, and has been deleted if it has no record
	joinedPrefix      = "j/"  // NAME → nothing; written when a node of that name starts, joins or leaves
	rejoinedPrefix    = "jr/" // NAME → nothing; written when a node of that name takes a new lease
	expectedPrefix    = "je/" // NAME → an expectedNode
	accuserPrefix     = "ja/" // NAME → the name of the latest node to find a node of that name silent
	lostPrefix        = "l/"  // UID NUMBER → a page of the ranges of requests that crashes have undone
	rebootedPrefix    = "lr/" // UID KEY → the count of rollbacks once another reboot or rewind had followed the one with that key
	nodePrefix        = "n/"  // NAME 0 BOOT → a node, while it has a lease
	floorKey          = "r"   // → the first fence since the latest rebuild
	storePrefix       = "s/"  // NAME → a store server
	storesChangedKey  = "sc"  // → a nonce; written with each change to a store server
	filledStartsKey   = "sf"  // → the starts of the store servers since which the packs were last seen to have all their copies
	templatePrefix    = "t/"  // NAME → a template
	userPrefix        = "u/"  // FAMILY, the rest of the UID → the ID of an actor that uses that family's template
	ownerPrefix       = "v/"  // UID → a template's name
	timersPrefix      = "w/"  // UID → an actor's timers
	duePrefix         = "x/"  // SHARE TIME UID → the ID of an actor whose next timer is due at that time
	lastTimerPrefix   = "y/"  // a hash of ID → nothing; written when such an actor's last timer is removed
	crashOutputPrefix = "z/"  // SLOT UID → the end of the output of the actor's last guest that crashed, encrypted
	tokenPrefix       = "tk/" // ID → a token that was issued
	revokedPrefix     = "tr/" // ID → nothing; that token is revoked
	usedStorePrefix   = "su/" // NAME → the address of a store server that held data before any node had started on this registry
	gapPrefix         = "sg/" // NUMBER → the numbers of the catalog that a rebuild has skipped, which end at that one
	aheadPrefix       = "sa/" // NAME → the address of a store server that has an object with such a number
	storeListPrefix   = "sl/" // a hash → a date, and a list of store servers of which this registry omits some
	retiredPrefix     = "br/" // BUILD → nothing; that sandbox build is retired
	retiredChangedKey = "brc" // → a nonce; written with each change to the retired builds
	tokenTimeKey      = "tkc" // → the time by the clock of the last machine that issued a token
	revokedChangedKey = "trc" // → nothing; written with each revocation
	seriesPrefix      = "tg/" // a tenant's id, if any, and a hash of a token's name → the name of the current series of such a token's calls
)

// These keep what an actor's record has no room for, and go with the actor.
const (
	fallbackTimersPrefix = "wf/" // UID → the timers that the actor's fallbacks remember
	forkedPrefix         = "lf/" // UID CALL → the checkpoint and the count of rollbacks of that fork or snapshot
	precedencePrefix     = "ap/" // UID → nothing; the actor's steps are to wait for another write
)

func precedenceKey(uid actor.UID) string { return precedencePrefix + string(uid[:]) }

func forksOf(uid actor.UID) span { return prefixed(forkedPrefix + string(uid[:])) }

func forkedKey(uid actor.UID, call uint64) string { return forksOf(uid).from + be64(call) }

func fallbackTimersKey(uid actor.UID) string { return fallbackTimersPrefix + string(uid[:]) }

// These are for nodes' logs, and outlive their leases. NODE is the node's key.
const (
	logPrefix        = "lg/" // NODE → the node's log, or nothing
	logLengthsPrefix = "ll/" // NODE → what that log's keepers had synced at the node's last heartbeat
)

func logKey(h actor.Holder) string        { return logPrefix + nodeKey(h) }
func logLengthsKey(h actor.Holder) string { return logLengthsPrefix + nodeKey(h) }

// These are for templates that are built again and again.
const (
	replacedPrefix = "tf/" // UID → the former name of a template whose own name has moved to another
	stepUsePrefix  = "tu/" // NAME → the last use of that template of the build cache
	buildLogPrefix = "tl/" // ID 0 NUMBER → an entry of the log of a build that E2B's SDK asked for, encrypted; ID 1 FATE → nothing
)

func replacedKey(uid actor.UID) string { return replacedPrefix + string(uid[:]) }

// These are for actors that have another template than they began with. See rebase.go.
const (
	rebasedPrefix    = "ub/" // FAMILY UID → the ID of such an actor, which uses that family's template
	leftFamilyPrefix = "ul/" // UID → nothing; that template was deleted while such actors of its family were left
)

func rebasedOnto(uid actor.UID) span { return prefixed(rebasedPrefix + string(uid[ownBytes:])) }
func rebasedKey(rec actor.Record) string {
	return rebasedOnto(rec.TemplateFamily()).from + string(rec.UID[:])
}
func leftFamilyKey(uid actor.UID) string { return leftFamilyPrefix + string(uid[:]) }

// These are for what must not outlast an actor's life, or a history of the cluster. See lives.go and revisions.go.
const (
	lifePrefix      = "ta/" // ID → the life of the tokens for that actor
	olderLifePrefix = "to/" // ID → nothing; the tokens for that actor that have no life still hold
	outlivedPrefix  = "tx/" // NAME → nothing; the template of that name has outlived an actor that had the name as its id
	startPrefix     = "ns/" // START → whether that start of a node has ended
	lastBeatPrefix  = "nb/" // START → nothing; written with each heartbeat of a start that has not ended
	lastStartPrefix = "nl/" // NAME → the key of that node's latest start
)

func lifeKey(id actor.ID) string      { return lifePrefix + string(id) }
func olderLifeKey(id actor.ID) string { return olderLifePrefix + string(id) }
func outlivedKey(name string) string  { return outlivedPrefix + name }
func startKey(start uint64) string    { return startPrefix + be64(start) }

// These keep the packs that forks and snapshots share. PIN is the name of the pack that holds the pinned checkpoint's root.
// A loan is the part of a pin that belongs to one owner.
const (
	loanPrefix   = "o/" // UID, whether the pin is of another's checkpoint, PIN → the packs of that owner which the pin keeps
	pinPrefix    = "p/" // PIN → all the packs that it keeps
	holderPrefix = "q/" // PIN UID → nothing; that fork or snapshot holds the pin
)

// These are for the actors that E2B's API has made.
const (
	labelPrefix     = "i/"  // a hash of a label, AGE ID → nothing
	workspacePrefix = "k/"  // ID → workspace
	toldKeyPrefix   = "kt/" // UID, a hash of an API key → the count of rollbacks that the key has been told of
	attemptPrefix   = "ki/" // SHARD DAY, hashes of an owner and of an idempotency key → the attempt that has that key
	clockKey        = "ck"  // → the service clock
)

// These are for the secrets that nodes add to guests' requests.
const (
	secretPrefix         = "sk/" // OWNER 0 NAME → a secret, with its value encrypted
	secretsChangedPrefix = "sw/" // a hash of OWNER → a nonce, or nothing; written with each change to such an owner's secrets
)

func secretsOf(owner string) span         { return prefixed(secretPrefix + owner + "\x00") }
func secretKey(owner, name string) string { return secretsOf(owner).from + name }

// secretsChangedKey is what each write of a secret is conditional on, so that a late copy cannot bring back a deleted one.
func secretsChangedKey(owner string) string { return secretsChangedPrefix + bucketOf(actor.ID(owner)) }

// These say how far the store's catalog has come. See catalog.go.
const (
	catalogPrefix = "m/"
	claimKey      = "m/claim"       // → the latest claim's ID; the key's version counts the claims
	generationKey = "m/generation"  // → a number
	interimKey    = "m/interim"     // → Mark, of the segments that may have only two copies
	markKey       = logmark.MarkKey // → Mark
	skippedKey    = "m/skipped"     // → the number of claims that SkipClaims has left out
	troubleKey    = "m/trouble"     // → why the store refuses the catalog
	writerKey     = "m/writer"      // → the writer's name, or nothing
)

func workspaceKey(id actor.ID) string { return workspacePrefix + string(id) }

// identityKey has a random value, which a rebuild replaces.
const identityKey = logmark.IdentityKey

// clusterKey has a random value that, unlike the identity, a rebuild keeps.
const clusterKey = logmark.ClusterKey

// rebuilding begins the identity of a registry that is half rebuilt.
const rebuilding = logmark.Rebuilding

// family is the tail of a template's uid, which its actors' uids share. So one index
// finds both an actor by its uid and the users of a template, and a pack's
// name says which registry it belongs to.
type family [6]byte

// rebuiltFamily marks a family that began before the latest rebuild.
const rebuiltFamily = "rebuilt"

// ownBytes is the length of the part of a uid that comes before its family.
const ownBytes = len(actor.UID{}) - len(family{})

func familyOf(uid actor.UID) family { return family(uid[ownBytes:]) }

func newTemplateUID() (uid actor.UID) {
	rand.Read(uid[:])
	return uid
}

// newActorUID returns a random uid in the same family as relative.
func newActorUID(relative actor.UID) actor.UID {
	uid := relative
	rand.Read(uid[:ownBytes])
	return uid
}

// be64 returns n as eight big-endian bytes, so that keys sort by it.
func be64(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

func recordKey(id actor.ID) string   { return recordPrefix + string(id) }
func buildKey(uid actor.UID) string  { return buildPrefix + string(uid[:]) }
func ownerKey(uid actor.UID) string  { return ownerPrefix + string(uid[:]) }
func goneKey(uid actor.UID) string   { return gonePrefix + string(uid[:]) }
func timersKey(uid actor.UID) string { return timersPrefix + string(uid[:]) }
func familyKey(uid actor.UID) string { return familyPrefix + string(uid[ownBytes:]) }
func usersOf(uid actor.UID) span     { return prefixed(userPrefix + string(uid[ownBytes:])) }
func userKey(uid actor.UID) string   { return usersOf(uid).from + string(uid[:ownBytes]) }
func entriesOf(uid actor.UID) span   { return prefixed(entryPrefix + string(uid[:])) }
func lostOf(uid actor.UID) span      { return prefixed(lostPrefix + string(uid[:])) }
func bootsOf(node string) span       { return prefixed(nodePrefix + node + "\x00") }
func nodeKey(h actor.Holder) string  { return bootsOf(h.Node).from + be64(h.Boot) }

func entryKey(uid actor.UID, seq actor.Seq) string { return entriesOf(uid).from + be64(uint64(seq)) }

func lostKey(uid actor.UID, page uint64) string { return lostOf(uid).from + be64(page) }

func rebootsOf(uid actor.UID) span { return prefixed(rebootedPrefix + string(uid[:])) }

func rebootedKey(uid actor.UID, key uint64) string { return rebootsOf(uid).from + be64(key) }

// garbageKey takes the revision that the transaction is conditional on, so no two notes share a key.
func garbageKey(owner actor.UID, revision int64) string {
	return garbagePrefix + string(owner[:]) + be64(uint64(revision))
}

// strandedKey is the key of the note for the packs of an incarnation that a rebuild has ended.
func strandedKey(first actor.PackID) string {
	return garbagePrefix + string(first.Owner[:]) + be64(uint64(first.Fence)) + "stranded"
}

// deletedKey is the key of the note that an owner's deletion leaves, if it may have lent packs.
func deletedKey(owner actor.UID) string { return garbagePrefix + string(owner[:]) + deletedSuffix }

const deletedSuffix = "deleted"

// packKey leaves the nonce out, since in one registry's history a fence has only one.
func packKey(p actor.PackID) string {
	return string(p.Owner[:]) + be64(uint64(p.Fence)) + string(binary.BigEndian.AppendUint32(nil, p.N))
}

func pinKey(pin actor.PackID) string                   { return pinPrefix + packKey(pin) }
func holdersOf(pin actor.PackID) span                  { return prefixed(holderPrefix + packKey(pin)) }
func holderKey(pin actor.PackID, uid actor.UID) string { return holdersOf(pin).from + string(uid[:]) }
func loansOf(owner actor.UID) span                     { return prefixed(loanPrefix + string(owner[:])) }

// loanKey puts the pins of an owner's own checkpoints first, since they keep the most of its packs.
func loanKey(owner actor.UID, pin actor.PackID) string {
	if pin.Owner == owner {
		return loansOf(owner).from + "0" + packKey(pin)
	}
	return loansOf(owner).from + "1" + packKey(pin)
}

// deletionKey is the key of a tombstone. A creation is conditional on it, so that a late copy cannot undo a deletion.
// Many ids share one, so that tombstones never need collecting. It is also the batch key of every write to those ids.
func deletionKey(id actor.ID) string { return deletionPrefix + bucketOf(id) }

// lastTimerKey is a tombstone of the same kind, which keeps a late copy from bringing back a timer.
func lastTimerKey(id actor.ID) string { return lastTimerPrefix + bucketOf(id) }

// callerKey has a caller's current series. Many callers of one owner share one, so that these keys need only go with a tenant.
func callerKey(caller string) string {
	return seriesPrefix + actor.TenantOfCaller(caller) + bucketOf(actor.ID(caller))
}

// bucketOf hashes an id into one of 1,024 buckets.
func bucketOf(id actor.ID) string {
	return string(binary.BigEndian.AppendUint16(nil, uint16(crc32.ChecksumIEEE([]byte(id))%1024)))
}

// crashOutputSlot holds the crash output of one actor at a time, so that two million crashes cannot fill
// the registry. There are 65,536 slots, and the actors that share one also share their batch key.
func crashOutputSlot(rec actor.Record) span {
	return prefixed(crashOutputPrefix + bucketOf(rec.ID) + string([]byte{rec.UID[0] % 64}))
}

func crashOutputKey(rec actor.Record) string { return crashOutputSlot(rec).from + string(rec.UID[:]) }
