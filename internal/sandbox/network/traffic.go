package network

// Traffic returns the bytes of the packets that the guest has received and sent.
func (nw *Network) Traffic() (received, sent int64) {
	link := nw.stack.Stats().NICs
	return int64(link.Tx.Bytes.Value()), int64(link.Rx.Bytes.Value())
}
