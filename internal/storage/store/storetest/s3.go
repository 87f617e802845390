package storetest

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// S3 starts SeaweedFS's S3 gateway, puts its credentials in the environment, and returns the URL of a new bucket.
func S3(t testing.TB) string {
	t.Setenv("AWS_ACCESS_KEY_ID", user)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	return "s3://packs/some/prefix?endpoint=http://" + startGateway(t)
}

// These are the credentials in BucketEnv.
const user, secret = "torpor", "not-a-secret"

// NewRealBucket is NewBucket with SeaweedFS's S3 gateway as the service. Edit sees none of its objects.
func NewRealBucket(t testing.TB) *Bucket {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: startGateway(t)})
	proxy.ErrorLog = log.New(io.Discard, "", 0) // Tests kill its clients.
	b := new(Bucket)
	b.start(t, proxy)
	return b
}

// startGateway returns the HOST:PORT of a new gateway, which has the empty bucket "packs".
func startGateway(t testing.TB) string {
	dir := t.TempDir()
	host, port := address(t, 2000, 5000, 8) // Its sockets in /tmp are named by port, so these ports differ from the store servers'.
	args := []string{"-logtostderr", "server", "-s3", "-dir=" + dir, "-ip=" + host, "-ip.bind=" + host,
		"-master.peers=none", "-master.telemetry=false", "-volume.minFreeSpace=0", "-volume.max=20", "-master.volumeSizeLimitMB=100",
		"-s3.port.iceberg=0", "-s3.port.lance=0",
		"-s3.localSocket=" + filepath.Join(dir, "s3"), "-filer.localSocket=" + filepath.Join(dir, "filer")}
	for i, part := range []string{"s3", "filer", "master", "volume"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	cmd := exec.Command(filepath.Join(Bin(t), "weed"), args...)
	cmd.Dir = dir
	cmd.Env = []string{"HOME=" + dir, "AWS_ACCESS_KEY_ID=" + user, "AWS_SECRET_ACCESS_KEY=" + secret}
	start(t, "the S3 gateway", cmd)

	endpoint := fmt.Sprintf("%s:%d", host, port)
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(user, secret, ""), MaxRetries: 1})
	Must(t, err)
	Eventually(t, func() error { return client.MakeBucket(context.Background(), "packs", minio.MakeBucketOptions{}) })
	return endpoint
}
