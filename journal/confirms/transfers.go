// Transfers measures an upload from a guest, and a download from it through a response, with the registry some way off.
// It runs one node for each program that it is given, and measures them in turn. It needs root, and `make build/rootfs.tar`.
//
//	go run ./journal/confirms [-round-trip 2ms] bin/torpor [OTHER/bin/torpor]
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/test/rig"
)

const megabytes = 300

// guest sends a path's number of megabytes to the port that follows it, or in its response if no port does.
const guest = `
import http.server, socket
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        _, megabytes, port = self.path.split("/")
        block = bytes(1000000)
        if port:
            with socket.create_connection(("169.254.7.1", int(port))) as s:
                for _ in range(int(megabytes)):
                    s.sendall(block)
                s.shutdown(socket.SHUT_WR)
                block, megabytes = s.recv(100), 1
        self.send_response(200)
        self.end_headers()
        for _ in range(int(megabytes)):
            self.wfile.write(block)
http.server.HTTPServer(("", 8080), Handler).serve_forever()
`

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

func freePort() string {
	l := listen()
	defer l.Close()
	return portOf(l)
}

func portOf(l net.Listener) string { return strconv.Itoa(l.Addr().(*net.TCPAddr).Port) }

func serve(l net.Listener, handle func(net.Conn)) {
	for {
		go handle(must(l.Accept()))
	}
}

// delayedCopy copies with a delay, and with no limit on the rate.
func delayedCopy(to, from net.Conn, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 1000)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(packets)
	for {
		data := make([]byte, 4096)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		packets <- packet{data[:n], time.Now().Add(delay)}
	}
}

// startNode starts a registry behind a delay, and a node that has the actor "a".
func startNode(ctx context.Context, program string, roundTrip time.Duration) (_ *client.Client, stop func()) {
	dir := must(os.MkdirTemp("", "transfers"))
	secret := trust.NewSecret()
	keys := must(trust.New(secret))
	far := listen()
	near := "127.0.0.1:" + freePort()
	member := must(server.Start(ctx, server.Config{Dir: filepath.Join(dir, "registry"), Keys: keys, Listen: near, Addr: far.Addr().String()}))
	go serve(far, func(node net.Conn) {
		if registry, err := net.Dial("tcp", near); err == nil {
			go io.Copy(registry, node)
			delayedCopy(node, registry, roundTrip)
		}
	})

	api := "127.0.0.1:" + freePort()
	node := exec.Command(program, "node", "--dir", filepath.Join(dir, "node"), "--store", filepath.Join(dir, "store"),
		"--join", far.Addr().String(), "--listen", api, "--port", freePort(), "--workers", "1", rig.DenyEgress)
	node.Env = append(os.Environ(), "TORPOR_SECRET="+secret)
	node.Stderr = must(os.Create(filepath.Join(dir, "log")))
	node.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	check(node.Start())
	c := client.New("http://"+api, keys.Token())
	for _, err := c.Nodes(ctx); err != nil; _, err = c.Nodes(ctx) {
		time.Sleep(100 * time.Millisecond)
	}
	check(rig.CreatePythonTemplate(ctx, c, "sender", client.Spec{AllowEgress: []string{"localhost"}}, []byte(guest)))
	check(c.CreateActor(ctx, "a", "sender"))
	return c, func() {
		check(node.Process.Signal(syscall.SIGTERM))
		check(node.Wait())
		check(member.Close())
		check(os.RemoveAll(dir))
	}
}

// transfer returns the megabytes a second of an upload to port, or of a download if port is empty.
func transfer(ctx context.Context, c *client.Client, port string) float64 {
	began := time.Now()
	resp := must(c.Open(ctx, http.MethodGet, client.ActorPath("a", fmt.Sprintf("/%d/%s", megabytes, port)), nil, nil))
	defer resp.Body.Close()
	var bytes int64
	if port == "" {
		bytes = must(io.Copy(io.Discard, resp.Body))
	} else {
		must(fmt.Fscan(resp.Body, &bytes))
	}
	if bytes != megabytes*1e6 {
		panic(fmt.Sprint(bytes, " bytes arrived"))
	}
	return megabytes / time.Since(began).Seconds()
}

func main() {
	roundTrip := flag.Duration("round-trip", 2*time.Millisecond, "what is added to each call to the registry")
	flag.Parse()
	ctx := context.Background()
	sink := listen()
	go serve(sink, func(c net.Conn) {
		defer c.Close()
		fmt.Fprintln(c, must(io.Copy(io.Discard, c)))
	})
	var nodes []*client.Client
	for _, program := range flag.Args() {
		c, stop := startNode(ctx, program, *roundTrip)
		defer stop()
		nodes = append(nodes, c)
	}
	for range 3 {
		for i, c := range nodes {
			fmt.Printf("%s: upload %.0f MB/s, download %.0f MB/s\n", flag.Arg(i), transfer(ctx, c, portOf(sink)), transfer(ctx, c, ""))
		}
	}
}
