package schema

// This file is shorthand for etcd's messages. A transaction has conditions (when), and two lists of operations (do),
// for success and for failure. Its answer has one response for each operation that ran, which one and all pick by number.

// Span is the keys from from up to, but not including, to.
type Span struct{ From, To string }

// Prefixed returns the span of the keys that begin with prefix.
//
// Preconditions: prefix has a byte other than 0xff.
func Prefixed(prefix string) Span {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Span{prefix, string(end)}
}

// Beyond returns the part of s that follows key.
func (s Span) Beyond(key string) Span { return Span{key + "\x00", s.To} }
