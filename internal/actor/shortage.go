package actor

// ShortageQuery asks a node which packs lack copies, in the volumes of the store that it reviews.
type ShortageQuery struct {
	Volumes []int
	// Placement is a hash of the asker's list of store servers. A node that has another list gives no answer.
	Placement uint64
	// A pack is short if it has fewer than Need copies on the servers that answer, other than those in Without.
	Need    int
	Without []string
	// HeldBy, unless it is empty, leaves out the packs that none of these servers has.
	HeldBy []string
	// Mend has the node first repair the packs that are short, if they are few.
	Mend bool
}

// Shortage is the answer to a ShortageQuery.
type Shortage struct {
	Short   []ShortVolume // Short has the volumes in which any pack is short.
	Unheard []string      // Unheard has the sorted names of the servers whose copies could not all be counted.
	Any     bool          // Any is set if a server outside Without has any pack at all.
}

// ShortVolume is one volume's part of a Shortage.
type ShortVolume struct {
	Volume int
	Packs  int
	Keys   []uint64 // Keys names the packs, unless they are many.
}

// Packs counts the packs that are short.
func (s Shortage) Packs() (n int) {
	for _, v := range s.Short {
		n += v.Packs
	}
	return n
}
