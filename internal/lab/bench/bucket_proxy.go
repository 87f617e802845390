package bench

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A bucketProxy makes a near bucket seem far, and counts what passes.
type bucketProxy struct {
	url     string // url names the bucket, behind this proxy.
	delay   time.Duration
	service *httputil.ReverseProxy
	link    *rate.Limiter
	put     atomic.Int64 // put counts the bytes of all puts.

	mu       sync.Mutex
	answered int   // answered counts the reads of packs that have ended since beginWake.
	early    int64 // early has the bytes of those that began before the second had ended: the manifest and the working set.
}

// startBucketProxy serves until ctx ends. Each call is delayed, and all the answers share a link of so many bytes a second.
func startBucketProxy(ctx context.Context, bucket string, delay time.Duration, bytesPerSecond float64) (*bucketProxy, error) {
	where, err := url.Parse(bucket)
	if err != nil {
		return nil, err
	}
	query := where.Query()
	endpoint, err := url.Parse(query.Get("endpoint"))
	if err != nil || endpoint.Host == "" {
		return nil, errors.New("--bucket must be s3://BUCKET?endpoint=URL, for a service that is near")
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	query.Set("endpoint", "http://"+l.Addr().String())
	where.RawQuery = query.Encode()
	p := &bucketProxy{url: where.String(), delay: delay, service: httputil.NewSingleHostReverseProxy(endpoint)}
	p.link = rate.NewLimiter(rate.Limit(bytesPerSecond), 1<<20)
	p.service.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	p.service.ErrorLog = log.New(io.Discard, "", 0) // A node gives up the reads that it no longer needs.
	server := &http.Server{Handler: p}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(l)
	return p, nil
}

func (p *bucketProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	isEarly := p.answered < 2
	p.mu.Unlock()
	time.Sleep(p.delay)
	answer := &pacedAnswer{ResponseWriter: w, ctx: r.Context(), link: p.link}
	p.service.ServeHTTP(answer, r)
	p.put.Add(max(r.ContentLength, 0))
	if r.Header.Get("Range") == "" {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answered++
	if isEarly {
		p.early += answer.bytes
	}
}

// beginWake starts the count of a wake's first reads. The function that it returns gives their bytes.
func (p *bucketProxy) beginWake() (workingSet func() int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answered, p.early = 0, 0
	return func() int64 {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.early
	}
}

type pacedAnswer struct {
	http.ResponseWriter
	ctx   context.Context
	link  *rate.Limiter
	bytes int64
}

func (a *pacedAnswer) Write(data []byte) (int, error) {
	if err := a.link.WaitN(a.ctx, len(data)); err != nil {
		return 0, err
	}
	a.bytes += int64(len(data))
	return a.ResponseWriter.Write(data)
}
