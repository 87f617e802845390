package store

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
)

// ServerSet names the store servers that keep the objects. Package replica says how they move from one set to the next.
//
// A set has an object of KindServerSet for each step that it has reached. That object's number is laid out like this:
//
//	bits  field
//	  24  a count, which is one more than that of the set before
//	  34  the start of the SHA-256 of the payload, so that two processes never put different bytes under one name
//	   2  the step
//
// The payload is the sorted names, as a JSON array, or nothing for SetSucceeded. It is not encrypted, since it leads to the data key.
type ServerSet struct {
	ID    SetID
	Names []string
}

// SetID is the count and the hash. It orders the sets.
type SetID uint64

// SetStep says how far a set has come. It is part of the stored format.
type SetStep uint64

// These are the steps.
const (
	SetProposed    SetStep = 1 // SetProposed means that the objects are moving to the set.
	SetEstablished SetStep = 2 // SetEstablished means that the set has them all.
	SetSucceeded   SetStep = 3 // SetSucceeded means that a later set has been proposed.
)

const (
	setHashBits = 34
	setStepBits = 2
)

// Next returns a set of these servers that comes after s.
func (s ServerSet) Next(names []string) ServerSet {
	next := ServerSet{Names: slices.Sorted(slices.Values(names))}
	next.ID = (s.ID>>setHashBits+1)<<setHashBits | hashOfSet(next.Payload(SetProposed))
	return next
}

func hashOfSet(payload []byte) SetID {
	sum := sha256.Sum256(payload)
	return SetID(binary.BigEndian.Uint64(sum[:]) >> (64 - setHashBits))
}

// Object returns the object that says that the set has reached a step.
func (s ServerSet) Object(step SetStep) Object {
	return Object{Kind: KindServerSet, Number: uint64(s.ID)<<setStepBits | uint64(step)}
}

// Payload returns that object's payload.
func (s ServerSet) Payload(step SetStep) []byte {
	if step == SetSucceeded {
		return nil
	}
	payload, _ := json.Marshal(s.Names) // Strings cannot fail.
	return payload
}

// SetStep is the reverse of ServerSet.Object.
func (o Object) SetStep() (SetID, SetStep) {
	return SetID(o.Number >> setStepBits), SetStep(o.Number & (1<<setStepBits - 1))
}

// DecodeServerSet returns the set that an object names, unless the payload is not that object's.
func DecodeServerSet(o Object, payload []byte) (s ServerSet, ok bool) {
	id, step := o.SetStep()
	s.ID = id
	if step == SetSucceeded {
		return s, len(payload) == 0
	}
	ok = id&(1<<setHashBits-1) == hashOfSet(payload) && json.Unmarshal(payload, &s.Names) == nil
	return s, ok
}
