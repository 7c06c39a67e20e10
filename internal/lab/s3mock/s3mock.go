// Package s3mock serves the part of Amazon S3's API that chunksched uses, with S3's checksums and the
// speed of its connections. It takes paths of the form /BUCKET/KEY, and verifies no signature.
package s3mock

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const (
	sha256Header = "X-Amz-Checksum-Sha256"
	crcHeader    = "X-Amz-Checksum-Crc64nvme"
	// maxListedKeys is the length of a page of a listing.
	maxListedKeys = 1000
)

// modificationTime is that of every object.
var modificationTime = time.Unix(1e9, 0)

// ListClientVariables returns the environment of a scheduler that uses the server at endpointURL.
// With these static keys, it consults no file and no metadata service.
func ListClientVariables(endpointURL string) []string {
	return []string{
		"AWS_ENDPOINT_URL_S3=" + endpointURL, "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=mock", "AWS_SECRET_ACCESS_KEY=mock", "AWS_SESSION_TOKEN=",
	}
}

// Object is an immutable object.
type Object struct {
	Content io.ReaderAt
	Size    int64
	// CRC is the CRC-64/NVME. It is attested unless there is a SHA256.
	CRC    uint64
	SHA256 []byte
	// ETag has no quotes.
	ETag string
}

// Config describes a server. Every field is optional.
type Config struct {
	// Directory receives the uploaded bytes, in a file without a name. It defaults to the system's temporary directory.
	Directory string
	// Checksums is a value of scenario.Scenario.OriginChecksums, and defaults to Amazon S3's behavior: a single
	// PUT that states its SHA-256 attests that, and any other upload its CRC.
	Checksums string
	// Delay precedes each response.
	Delay time.Duration
	// FindObject returns the object at a path if the caller generates it, or else nil. Listings omit these.
	FindObject func(path string) *Object
	// GetLink returns the limiter that the request's body and response share with others, or nil. See NewLimiter.
	GetLink func(request *http.Request) *rate.Limiter
}

// Server is an http.Handler. Deleting an object frees no space, so it suits runs of a bounded length.
type Server struct {
	config Config
	// file holds every uploaded body, up to fileSize.
	file     *os.File
	fileSize atomic.Int64

	mutex   sync.Mutex
	objects map[string]*Object
	// paths has the keys of objects, sorted.
	paths []string
	// uploads has the parts of each multipart upload, by number.
	uploads map[string]map[int]*Object
}

// New returns a server without objects.
func New(config Config) (*Server, error) {
	file, err := os.CreateTemp(config.Directory, "s3mock-")
	if err != nil {
		return nil, fmt.Errorf("start the S3 mock: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Server{
		config:  config,
		file:    file,
		objects: map[string]*Object{},
		uploads: map[string]map[int]*Object{},
	}, nil
}

// Close frees the uploaded bytes.
func (s *Server) Close() error { return s.file.Close() }

// apiError is an error response.
type apiError struct {
	XMLName xml.Name `xml:"Error"`
	status  int
	Code    string
}

func newError(status int, code string) *apiError { return &apiError{status: status, Code: code} }

// WriteError answers with an error code of S3.
func WriteError(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	writeXML(response, newError(status, code))
}

func writeXML(response http.ResponseWriter, document any) {
	_ = xml.NewEncoder(response).Encode(document) // The client reports a broken response.
}

func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	throttle, query := s.newThrottle(request), request.URL.Query()
	var body *Object
	var failure *apiError
	if request.Method == http.MethodPut {
		body, failure = s.receiveBody(request, throttle)
	}
	time.Sleep(s.config.Delay)
	switch method, isMultipart := request.Method, query.Has("uploadId"); {
	case failure != nil:
	case method == http.MethodGet && query.Has("list-type"):
		s.listObjects(response, request)
	case method == http.MethodGet || method == http.MethodHead:
		failure = s.sendObject(throttledResponse{response, throttle}, request)
	case method == http.MethodPut && isMultipart:
		failure = s.addPart(response, request, body)
	case method == http.MethodPut:
		failure = s.storeObject(response, request, body)
	case method == http.MethodPost && query.Has("uploads"):
		s.createUpload(response)
	case method == http.MethodPost && isMultipart:
		failure = s.completeUpload(response, request)
	case method == http.MethodDelete:
		s.deleteObjectOrUpload(request)
		response.WriteHeader(http.StatusNoContent)
	default:
		failure = newError(http.StatusNotImplemented, "NotImplemented")
	}
	if failure != nil {
		WriteError(response, failure.status, failure.Code)
	}
}

func (s *Server) findObject(path string) *Object {
	if s.config.FindObject != nil {
		if generated := s.config.FindObject(path); generated != nil {
			return generated
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.objects[path]
}

func encodeCRC(crc uint64) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc))
}

func (s *Server) sendObject(response http.ResponseWriter, request *http.Request) *apiError {
	object, header := s.findObject(request.URL.Path), response.Header()
	switch {
	case object == nil:
		return newError(http.StatusNotFound, "NoSuchKey")
	case request.Header.Get("X-Amz-Checksum-Mode") != "ENABLED" || s.config.Checksums == scenario.ChecksumsNone:
	case object.SHA256 != nil:
		header.Set(sha256Header, base64.StdEncoding.EncodeToString(object.SHA256))
	default:
		header.Set(crcHeader, encodeCRC(object.CRC))
	}
	header.Set("Content-Type", "application/octet-stream")
	header.Set("ETag", `"`+object.ETag+`"`)
	http.ServeContent(response, request, "", modificationTime, io.NewSectionReader(object.Content, 0, object.Size))
	return nil
}

func (s *Server) storeObject(response http.ResponseWriter, request *http.Request, object *Object) *apiError {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	path := request.URL.Path
	index, exists := slices.BinarySearch(s.paths, path)
	if exists && request.Header.Get("If-None-Match") == "*" {
		return newError(http.StatusPreconditionFailed, "PreconditionFailed")
	}
	if !exists {
		s.paths = slices.Insert(s.paths, index, path)
	}
	s.objects[path] = object
	response.Header().Set("ETag", `"`+object.ETag+`"`)
	return nil
}

func (s *Server) deleteObjectOrUpload(request *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id := request.URL.Query().Get("uploadId"); id != "" {
		delete(s.uploads, id)
	} else if index, exists := slices.BinarySearch(s.paths, request.URL.Path); exists {
		s.paths = slices.Delete(s.paths, index, index+1)
		delete(s.objects, request.URL.Path)
	}
}

type listedObject struct {
	Key          string
	Size         int64
	LastModified time.Time
}

type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
}

// listObjects is ListObjectsV2 without a delimiter. A continuation token is the last key of its page.
func (s *Server) listObjects(response http.ResponseWriter, request *http.Request) {
	query, bucketPath := request.URL.Query(), strings.TrimSuffix(request.URL.Path, "/")+"/"
	prefix, after := bucketPath+query.Get(
		"prefix",
	), bucketPath+max(
		query.Get("start-after"),
		query.Get("continuation-token"),
	)
	var page listing
	s.mutex.Lock()
	first, _ := slices.BinarySearch(s.paths, max(prefix, after+"\x00"))
	for _, path := range s.paths[first:] {
		if !strings.HasPrefix(path, prefix) {
			break
		}
		if page.IsTruncated = len(page.Contents) == maxListedKeys; page.IsTruncated {
			page.NextContinuationToken = page.Contents[maxListedKeys-1].Key
			break
		}
		page.Contents = append(
			page.Contents,
			listedObject{path[len(bucketPath):], s.objects[path].Size, modificationTime.UTC()},
		)
	}
	s.mutex.Unlock()
	writeXML(response, page)
}
