package node

import "github.com/torpor-dev/torpor/internal/node/peer"

// ImportedAnswer returns what an imported actor keeps of an answer that the exported one had kept.
// Its epochs and its count of rollbacks begin afresh, and its checkpoint 0 holds the whole request.
func ImportedAnswer(kept []byte) []byte {
	e, valid := decodeAnswer(kept)
	if !valid {
		return nil
	}
	for _, name := range []string{peer.HeaderEpoch, peer.HeaderCheckpoint, peer.HeaderRollbacks} {
		e.Header.Set(name, "0")
	}
	e.Header.Del(headerEndEpoch)
	e.Header.Del(headerEndSynced)
	for name, values := range e.Trailer {
		e.Header[trailerPrefix+name] = values
	}
	return encodeAnswer(e.Status, e.Header, e.Body)
}
