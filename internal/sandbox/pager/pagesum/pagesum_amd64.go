package pagesum

// nhAVX2 is nh, for 32 bytes at a time.
//
//go:noescape
func nhAVX2(s *sums, p *page, k *key)
