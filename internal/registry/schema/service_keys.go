package schema

// These keys are for actors that have gone cold. A copy of a cluster must have none of them, or it would share the bucket.
const (
	ColdPrefix    = "ct/"
	ColdPlaceKey  = ColdPrefix + "place"  // → actor.ColdPlace
	ColdCursorKey = ColdPrefix + "cursor" // → Cursor; the catalog does not keep it
	MovePrefix    = ColdPrefix + "move/"  // UID → the Move of that actor that is in progress
)

// These keys tell a cluster from a copy of its disks. storage/cold/claim.go has the argument.
const (
	ColdClaimKey       = ColdPrefix + "claim"     // → the number of the cluster's claim
	ColdBeatKey        = ColdPrefix + "beat"      // → actor.ColdBeat
	AdmittedHomePrefix = ColdPrefix + "admitted/" // a home → its number
	WaitingHomePrefix  = ColdPrefix + "waiting/"  // a home → its number
)

// These keys say how far some long work on the store has come. The catalog does not keep them, since that work can be done again.
const (
	UpkeepPrefix = "sn/"
	ScrubPrefix  = UpkeepPrefix + "s/" // NAME → the place of that store server's scrubber
	CheckPrefix  = UpkeepPrefix + "c/" // NAME → a shared check
	PartPrefix   = UpkeepPrefix + "p/" // NAME 0 TIME / NUMBER → the result of one part of that check

	RoomClaimsPrefix = UpkeepPrefix + "r/" // NAME → the claims of that node, while it has any
)

// These are evidence of which history a registry has. They mean nothing in a rebuilt one, so the catalog does not keep them.
const (
	MemberStartPrefix = UpkeepPrefix + "m/" // PROCESS → nothing; written by a member before it serves
	VouchedPrefix     = UpkeepPrefix + "v/" // PROCESS → nothing; that member's registry has passed a check against the store
	SkipPrefix        = UpkeepPrefix + "k/" // NUMBER → a lower number, and an ID; no claim after that one, up to NUMBER, was made
)

// BackupPrefix is followed by the random name of a backup that is under way. The value is a backupState. The catalog does not keep it.
const BackupPrefix = CatalogPrefix + "backup/"

// ExportPrefix is followed by an export's random name. The value is an Export.
const ExportPrefix = "xp/"

// RestoreKey has a Restored, if the cluster has come from a backup.
const RestoreKey = "rs"
