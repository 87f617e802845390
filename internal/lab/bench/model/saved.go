package model

import "math/rand/v2"

// Saved is all that another process needs to go on with a model.
type Saved struct {
	Layout  Layout
	Shape   Shape
	Made    []Request
	Applied []int
}

// Save returns the model's state. It shares memory with the model, so encode it before the model is used again.
func (m *Model) Save() Saved {
	return Saved{Layout: m.Layout, Shape: m.shape, Made: m.made, Applied: m.applied}
}

// Restore returns the model that was saved. r picks the places that its further requests use.
func Restore(s Saved, r *rand.Rand) *Model {
	m := New(s.Shape, r)
	m.Layout = s.Layout
	m.made = s.Made
	for _, id := range s.Applied {
		m.apply(id)
	}
	return m
}
