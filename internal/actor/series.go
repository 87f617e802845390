package actor

import "strings"

// Series is a run of one token's calls. An attempt at a call changes nothing once its series has ended.
// A client ends the series of an attempt that it has given up, since that may still be on its way.
// The zero value stands for a call that named no series, and never ends.
type Series struct {
	// Caller names the token, as CallerOf does. It shares its current series with only a few others of the same owner's.
	Caller string
	// Name is FirstSeries, or random.
	Name string
}

// FirstSeries is the name of the series of a caller that has never ended one.
const FirstSeries = "0"

// CallerOf returns the Caller of a token's series. tenantID is empty for a token of no tenant.
func CallerOf(tenantID, token string) string {
	if tenantID == "" {
		return token
	}
	return token + " " + tenantID
}

// TenantOfCaller returns the tenantID that CallerOf was given.
func TenantOfCaller(caller string) string {
	_, tenantID, _ := strings.Cut(caller, " ")
	return tenantID
}
