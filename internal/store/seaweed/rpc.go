package seaweed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/store"
	"github.com/torpor-dev/torpor/internal/trust"
)

const volumeService = "/volume_server_pb.VolumeServer/"

// List returns the needles that a volume holds.
func (c *Client) List(ctx context.Context, volume int) (map[Key]Needle, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.volume.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, volumeService+"CopyFile")
	if err != nil {
		return nil, err
	}
	const anyRevision, toTheEnd = math.MaxUint32, math.MaxInt64
	req := message{}.uint(1, uint64(volume)).text(2, ".idx").uint(3, anyRevision).uint(4, toTheEnd)
	if err := errors.Join(stream.SendMsg(req), stream.CloseSend()); err != nil {
		return nil, err
	}
	var idx []byte
	for {
		var part message
		if err := stream.RecvMsg(&part); err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("list volume %d: %w", volume, err)
		}
		content, _ := protowire.ConsumeBytes(part.field(1))
		idx = append(idx, content...)
	}
	live := make(map[Key]Needle)
	for _, n := range decodeRows(volume, idx) {
		if live[n.Key] = n; n.deleted() {
			delete(live, n.Key)
		}
	}
	return live, nil
}

// Identify returns the name of the pack in a listed needle, without reading the pack.
// It fails if the needle has rotted, or has been deleted or moved by a vacuum since.
func (c *Client) Identify(ctx context.Context, n Needle) (actor.PackID, error) {
	var meta message
	req := message{}.uint(1, uint64(n.Volume)).uint(2, uint64(n.Key)).uint(3, uint64(n.offset)).uint(4, uint64(n.Size))
	if err := c.volume.Invoke(ctx, volumeService+"ReadNeedleMeta", req, &meta); err != nil {
		return actor.PackID{}, err
	}
	cookie, _ := protowire.ConsumeVarint(meta.field(1))
	return c.nameAt(ctx, Place{n.Volume, n.Key, uint32(cookie)})
}

// examine has the server read a whole needle. It returns nil if the needle is sound, or the server does not say.
func (c *Client) examine(ctx context.Context, p Place) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	req := message{}.uint(1, uint64(p.Volume)).uint(2, uint64(p.Key))
	switch s := status.Convert(c.volume.Invoke(ctx, volumeService+"VolumeNeedleStatus", req, new(message))); {
	case s.Code() == codes.NotFound, s.Message() == "already deleted":
		return store.ErrNotFound
	case s.Code() == codes.Unknown:
		return fmt.Errorf("%w: %s", actor.ErrDamaged, s.Message())
	}
	return nil
}

// Erase deletes whatever has a key, even if its needle is too damaged for Delete. It does not say whether it did.
func (c *Client) Erase(ctx context.Context, volume int, key Key) error {
	const skipCookieCheck = 2
	req := message{}.text(1, Place{Volume: volume, Key: key}.String()).uint(skipCookieCheck, 1)
	return c.volume.Invoke(ctx, volumeService+"BatchDelete", req, new(message))
}

// Vacuum rewrites a volume without its garbage and its unreadable needles, while puts and reads go on.
// It does nothing if the volume has no garbage or the server is vacuuming already, and does not say whether it worked.
//
// The volume server has calls of its own for this, but two callers that interleave them can commit
// a half-written copy. Its master makes those calls under a lock, and finishes even if we die.
func (c *Client) Vacuum(ctx context.Context, volume int) error {
	// Not 0: a put during the vacuum of an empty volume fails the commit.
	return c.vacuum(ctx, volume, math.SmallestNonzeroFloat32)
}

func (c *Client) vacuum(ctx context.Context, volume int, threshold float32) error {
	req := protowire.AppendFixed32(protowire.AppendTag(nil, 1, protowire.Fixed32Type), math.Float32bits(threshold))
	return c.master.Invoke(ctx, "/master_pb.Seaweed/VacuumVolume", message(req).uint(2, uint64(volume)), new(message))
}

// Revive tries to bring back a volume that is not open, or is read-only after an error of the disk.
func (c *Client) Revive(ctx context.Context, volume int, readOnly bool) error {
	if readOnly {
		if err := c.vacuum(ctx, volume, 0); err != nil {
			return err
		}
	}
	req := message{}.uint(1, uint64(volume))
	if err := c.volume.Invoke(ctx, volumeService+"VolumeUnmount", req, new(message)); err != nil {
		return err
	}
	return c.volume.Invoke(ctx, volumeService+"VolumeMount", req, new(message))
}

func dialRPC(host string, port int, keys *trust.Keys) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+net.JoinHostPort(host, strconv.Itoa(port)),
		grpc.WithTransportCredentials(credentials.NewTLS(keys.TLS())), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(codec{}), grpc.WaitForReady(true)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: dialTimeout,
		}))
}

// message is an encoded protocol buffer. We need a few fields of a few calls, and SeaweedFS's
// generated code would bring its hundreds of dependencies into our module.
type message []byte

func (m message) uint(field protowire.Number, v uint64) message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), v)
}

func (m message) text(field protowire.Number, v string) message {
	return protowire.AppendString(protowire.AppendTag(m, field, protowire.BytesType), v)
}

// field returns the message from a field's value on, or nil.
func (m message) field(want protowire.Number) []byte {
	for {
		number, _, size := protowire.ConsumeField(m)
		if size < 0 {
			return nil
		}
		if number == want {
			return m[protowire.SizeTag(number):]
		}
		m = m[size:]
	}
}

type codec struct{}

func (codec) Name() string                  { return "proto" }
func (codec) Marshal(v any) ([]byte, error) { return v.(message), nil }
func (codec) Unmarshal(data []byte, v any) error {
	*v.(*message) = append(message(nil), data...)
	return nil
}
