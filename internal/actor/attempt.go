package actor

import (
	"strconv"
	"strings"
)

// Attempt names one attempt of a retrying client at a call. The zero value stands for an attempt that has no name.
type Attempt struct {
	// Client is a random number that the client draws when it is made.
	Client uint64
	// Number counts that client's attempts, at all its calls, from 1.
	Number uint64
}

// ParseAttempt reads what String wrote. For any other text, it returns the zero value.
func ParseAttempt(text string) Attempt {
	clientText, numberText, _ := strings.Cut(text, "-")
	client, clientErr := strconv.ParseUint(clientText, 10, 64)
	number, numberErr := strconv.ParseUint(numberText, 10, 64)
	if clientErr != nil || numberErr != nil {
		return Attempt{}
	}
	return Attempt{Client: client, Number: number}
}

func (a Attempt) String() string {
	return strconv.FormatUint(a.Client, 10) + "-" + strconv.FormatUint(a.Number, 10)
}

// Before reports whether one client made both attempts, and made a first.
func (a Attempt) Before(b Attempt) bool {
	return a.Number != 0 && a.Client == b.Client && a.Number < b.Number
}
