package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	s3Bucket, s3AccessKey, s3SecretKey = "archive", "access", "secret"
	// s3PortOffset leads from the origin's port, which its proxy has, to eight ports after those of all nodes.
	s3PortOffset = 70
)

func (p *process) buildSeaweedFSArguments() []string {
	arguments := []string{
		"-logtostderr", "server", "-dir=" + p.directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=64MiB", "-master.raftHashicorp", "-master.electionTimeout=500ms",
		"-s3", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		port := p.Port + s3PortOffset + 2*index
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	return arguments
}

// startS3Proxy listens once it has created the bucket.
func (p *process) startS3Proxy(ctx context.Context) {
	address := fmt.Sprint("127.0.0.1:", p.Port+s3PortOffset)
	p.s3, _ = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3AccessKey, s3SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forwarder.ErrorLog = discardLogger
	handler := func(writer http.ResponseWriter, request *http.Request) {
		p.forwardS3Request(writer, request, forwarder)
	}
	go func() {
		for exists := false; !exists && sleepFor(ctx, cycle); {
			_ = p.s3.MakeBucket(ctx, s3Bucket, minio.MakeBucketOptions{})
			exists, _ = p.s3.BucketExists(ctx, s3Bucket)
		}
		p.recordFailure("S3 proxy", http.ListenAndServe(p.getListenAddress(0), http.HandlerFunc(handler)))
	}()
}

// forwardS3Request applies the current fault to a third of the requests.
func (p *process) forwardS3Request(writer http.ResponseWriter, request *http.Request, forwarder http.Handler) {
	kind := p.proxyFault.Load().(string)
	if kind == "" || rand.IntN(3) > 0 {
		forwarder.ServeHTTP(writer, request)
		return
	}
	p.addCount(request.Method+" requests with "+kind, 1)
	body, _ := io.ReadAll(request.Body) // SeaweedFS refuses a short body.
	detached := request.Clone(context.Background())
	detached.Body = io.NopCloser(bytes.NewReader(body))
	switch kind {
	case "s3-lose-response":
		forwarder.ServeHTTP(httptest.NewRecorder(), detached)
		panic(http.ErrAbortHandler)
	case "s3-apply-late":
		time.AfterFunc(rand.N(2*retention), func() { forwarder.ServeHTTP(httptest.NewRecorder(), detached) })
	}
	writer.WriteHeader(http.StatusServiceUnavailable)
	_, _ = io.WriteString(writer, "<Error><Code>SlowDown</Code></Error>")
}

func (p *process) listS3Objects(ctx context.Context) (keys []string, err error) {
	for object := range p.s3.ListObjectsIter(ctx, s3Bucket, minio.ListObjectsOptions{Recursive: true}) {
		if object.Err != nil {
			return nil, object.Err
		}
		keys = append(keys, object.Key)
	}
	return keys, ctx.Err()
}

func (p *process) readS3Object(key string) ([]byte, error) {
	object, err := p.s3.GetObject(context.Background(), s3Bucket, key, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}
