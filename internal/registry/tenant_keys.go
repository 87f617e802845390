package registry

// These are for tenants, labels and events. TENANT is a tenant's id, and HOOK is a webhook's. Both have a fixed length.
const (
	tenantPrefix      = "tn/" // NAME → an Account. That of the admins has no name
	tenantsChangedKey = "tnc" // → a nonce; written with each change to an account
	counterPrefix     = "tq/" // TENANT COUNTER → nothing; the key's version counts. See actor_count.go
	spentPrefix       = "td/" // TENANT UID → the usage of a deleted actor, which has not been added to the total
	spentTotalPrefix  = "te/" // TENANT → the usage of its other deleted actors
	tenantTokenPrefix = "tt/" // TENANT ID → nothing; that token is the tenant's
	sharingPrefix     = "ts/" // NAME → how the template of that name is shared
	copyPrefix        = "tc/" // UID TENANT → that tenant's copy of that template. TENANT is empty for the actors of none
	labellingPrefix   = "al/" // ID → an actor's labels and expiry
	labelledPrefix    = "ai/" // a hash of a label, ID → nothing
	expiringPrefix    = "ax/" // ID → nothing; that actor has an expiry
	eventPrefix       = "ev/" // HOOK TIME EVENT → an event that has not been delivered
	hookTroublePrefix = "et/" // HOOK → what has gone wrong with its deliveries
)
