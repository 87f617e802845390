package fusefile

import (
	"net"
	"path"
	"strconv"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

// forever is how many seconds the kernel may cache a name or a file's attributes.
const forever = 1 << 30

// fileSystem is one folder of files named LABEL.NODE.
type fileSystem struct {
	fuse.RawFileSystem
	files sync.Map // files maps a FUSE node id to its *remote, until that one's socket closes.
}

func (fs *fileSystem) add(o offer, conn *net.UnixConn) {
	r := &remote{size: o.Size, conn: conn, stream: streamOf(conn), calls: map[uint32]*call{}}
	fs.files.Store(o.Node, r)
	go func() {
		_, _ = conn.Write([]byte{0}) // The file can now be opened.
		r.receiveReplies()
		fs.files.Delete(o.Node)
	}()
}

func (fs *fileSystem) file(node uint64) *remote {
	r, _ := fs.files.Load(node)
	file, _ := r.(*remote)
	return file
}

// forward sends a request to the file's Device. Once that has been disconnected,
// reads fail and writes vanish, so the file can be let go of without it.
func (fs *fileSystem) forward(node uint64, op operation, off, length uint64, data []byte) fuse.Status {
	result := disconnected
	if r := fs.file(node); r != nil {
		result = r.do(header{op: op, off: int64(off), length: int64(length)}, data)
	}
	if result == succeeded || result == disconnected && op != opRead {
		return fuse.OK
	}
	return fuse.EIO
}

func (fs *fileSystem) attr(node uint64) (fuse.Attr, fuse.Status) {
	if node == fuse.FUSE_ROOT_ID {
		return fuse.Attr{Ino: node, Mode: unix.S_IFDIR | 0o700, Nlink: 2}, fuse.OK
	}
	r := fs.file(node)
	if r == nil {
		return fuse.Attr{}, fuse.ENOENT
	}
	return fuse.Attr{Ino: node, Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: r.size, Blksize: actor.PageSize}, fuse.OK
}

func (fs *fileSystem) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	node, _ := strconv.ParseUint(strings.TrimPrefix(path.Ext(name), "."), 10, 64)
	attr, status := fs.attr(node)
	*out = fuse.EntryOut{NodeId: node, EntryValid: forever, AttrValid: forever, Attr: attr}
	return status
}

func (fs *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	attr, status := fs.attr(in.NodeId)
	*out = fuse.AttrOut{AttrValid: forever, Attr: attr}
	return status
}

// Unlink lets the kernel forget a file once it is closed.
func (fs *fileSystem) Unlink(<-chan struct{}, *fuse.InHeader, string) fuse.Status { return fuse.OK }

// StatFs gives the loop driver its discard granularity.
func (fs *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: actor.PageSize, Frsize: actor.PageSize, NameLen: 255}
	return fuse.OK
}

// Open asks for no FLUSH, so that a forked child can close the file without waiting for anyone.
func (fs *fileSystem) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_NOFLUSH | fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES
	return fuse.OK
}

func (fs *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	buf = buf[:in.Size]
	if status := fs.forward(in.NodeId, opRead, in.Offset, uint64(len(buf)), buf); !status.Ok() {
		return nil, status
	}
	return fuse.ReadResultData(buf), fuse.OK
}

func (fs *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), fs.forward(in.NodeId, opWrite, in.Offset, uint64(len(data)), data)
}

// Fallocate receives a loop device's requests to discard and to write zeros.
func (fs *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) == 0 {
		return fuse.ENOTSUP
	}
	return fs.forward(in.NodeId, opDiscard, in.Offset, in.Length, nil)
}

// Fsync answers ENOSYS, which the kernel takes as "always succeeds, stop
// asking". Only a checkpoint makes data durable.
func (fs *fileSystem) Fsync(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.ENOSYS }
