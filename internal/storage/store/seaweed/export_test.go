package seaweed

import "context"

// Order calls a method of the volume server that takes only a volume.
func (c *Client) Order(ctx context.Context, method string, volume int) error {
	return c.volume.Invoke(ctx, volumeService+method, message{}.uint(1, uint64(volume)), new(message))
}
