package schema

// These are for tenants, labels and events. TENANT is a tenant's id, and HOOK is a webhook's. Both have a fixed length.
const (
	TenantPrefix      = "tn/" // NAME → an Account. That of the admins has no name
	TenantsChangedKey = "tnc" // → a nonce; written with each change to an account
	CounterPrefix     = "tq/" // TENANT COUNTER → nothing; the key's version counts. See actor_count.go
	SpentPrefix       = "td/" // TENANT UID → the usage of a deleted actor, which has not been added to the total
	SpentTotalPrefix  = "te/" // TENANT → the usage of its other deleted actors
	TenantTokenPrefix = "tt/" // TENANT ID → nothing; that token is the tenant's
	SharingPrefix     = "ts/" // NAME → how the template of that name is shared
	CopyPrefix        = "tc/" // UID TENANT → that tenant's copy of that template. TENANT is empty for the actors of none
	LabellingPrefix   = "al/" // ID → an actor's labels and expiry
	LabelledPrefix    = "ai/" // a hash of a label, ID → nothing
	ExpiringPrefix    = "ax/" // ID → nothing; that actor has an expiry
	EventPrefix       = "ev/" // HOOK TIME EVENT → an event that has not been delivered
	HookTroublePrefix = "et/" // HOOK → what has gone wrong with its deliveries
)
