package e2b

import (
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Addressee returns the actor whose port a request is for. It is empty for any other request.
func Addressee(r *http.Request) actor.ID {
	to, _ := addressOf(r)
	return to.id
}
