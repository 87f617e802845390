//go:build !amd64

package pagesum

// nhAVX2 lets the command line build for other processors, where it is never called.
func nhAVX2(s *sums, p *page, k *key) { *s = nh(p, k) }
