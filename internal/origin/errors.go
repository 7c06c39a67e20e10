package origin

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Kind says what to do about a failed read.
type Kind int

// The kinds of failure.
const (
	// KindTransient is a network error, a server error or throttling: retry.
	KindTransient Kind = iota
	// KindExpired means that the origin no longer accepts the presigned URL: get a new one.
	KindExpired
	// KindObject means that the object is missing or of another size. It fails a change
	// once it persists.
	KindObject
	// KindAccess means that this client is refused, redirected or sent no valid range. A
	// firewall or a proxy can cause each of those, so it says nothing about the object.
	KindAccess
)

const (
	maxErrorBodyBytes = 4096
	// maxUnreadPageBytes is what a server can send before it sees the close: Linux's largest default receive buffer.
	maxUnreadPageBytes = 6 << 20
	maxRetryAfter      = 5 * time.Minute
)

// CodeRequestTimeout is S3's error code for a stalled transfer. It is transient, although its status is 400.
const CodeRequestTimeout = "RequestTimeout"

// Error is a failed request to an origin. It never contains a URL's signature.
type Error struct {
	Kind Kind
	// RetryAfter is the delay that the server asked for, if any, up to five minutes.
	RetryAfter time.Duration
	// IsThrottled means that the request rate is too high: S3's SlowDown, or status 429.
	IsThrottled bool
	// Rejected means that certainly no byte of the object was transferred.
	Rejected bool
	// ResponseSize is that of the error response with its header, including the declared bytes that were not read.
	ResponseSize int64
	// IsConclusive means that a KindObject comes from the storage itself. A proxy without
	// a backend also answers 404.
	IsConclusive bool
	Err          error
}

func (e *Error) Error() string { return e.Err.Error() }

// Unwrap returns the cause.
func (e *Error) Unwrap() error { return e.Err }

// GetKind returns the kind of an *Error, and KindTransient for any other error.
func GetKind(err error) Kind {
	if originErr, ok := errors.AsType[*Error](err); ok {
		return originErr.Kind
	}
	return KindTransient
}

func newObjectError(format string, arguments ...any) *Error {
	return &Error{Kind: KindObject, Err: fmt.Errorf(format, arguments...)}
}

func newAccessError(format string, arguments ...any) *Error {
	return &Error{Kind: KindAccess, Err: fmt.Errorf(format, arguments...)}
}

func isTransientStatus(status int) bool {
	return status >= 500 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
}

// classifyResponse converts a response with an unexpected status.
func classifyResponse(response *http.Response) *Error {
	status := response.StatusCode
	body := readErrorPage(response)
	code, detail := parseErrorPage(body)
	var header bytes.Buffer
	_ = response.Header.Write(&header) // A buffer never fails.
	// The rest of a page of unknown length may be as long as the range.
	isSizeKnown := response.ContentLength >= 0 || len(body) < maxErrorBodyBytes
	result := &Error{Kind: KindAccess, Rejected: isSizeKnown}
	result.ResponseSize = int64(len(response.Proto)+len(response.Status)+header.Len()) + min(max(response.ContentLength, int64(len(body))), maxUnreadPageBytes)
	switch {
	case isTransientStatus(status), code == CodeRequestTimeout:
		result.Kind, result.RetryAfter = KindTransient, parseRetryAfter(response.Header)
		result.IsThrottled = code == "SlowDown" || status == http.StatusTooManyRequests
	case response.Header.Get(fileOriginHeader) != "" && (status == http.StatusForbidden || status == http.StatusUnauthorized):
		// A file origin refuses clients, never objects.
		result.Kind = KindTransient
	case response.Request.URL.Query().Has("X-Amz-Signature") && IsSignatureError(code, detail):
		result.Kind = KindExpired
	case status == http.StatusNotFound, status == http.StatusGone:
		result.Kind, result.IsConclusive = KindObject, code == "NoSuchKey" || response.Header.Get(fileOriginHeader) != ""
	case status == http.StatusRequestedRangeNotSatisfiable:
		result.Kind, result.IsConclusive = KindObject, true
		detail = fmt.Sprintf("the object is shorter than its declared size (Content-Range %q)", response.Header.Get("Content-Range"))
	case status/100 == 3:
		detail = "redirects are not followed: configure the target as the origin"
	}
	result.Err = fmt.Errorf("status %d %s: %.200q", status, http.StatusText(status), detail)
	return result
}

// ReadErrorBody returns the code and message of an S3 error document, whose other
// elements can repeat the signature, or else the body's text.
func ReadErrorBody(response *http.Response) (code, detail string) {
	return parseErrorPage(readErrorPage(response))
}

func readErrorPage(response *http.Response) []byte {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	return body
}

func parseErrorPage(body []byte) (code, detail string) {
	var document struct{ Code, Message string }
	// A truncated document still yields its first elements.
	_ = xml.Unmarshal(body, &document)
	if document.Code == "" {
		return "", string(bytes.TrimSpace(body))
	}
	return document.Code, document.Code + ": " + document.Message
}

// IsSignatureError reports whether S3 objects to the signer's credentials or
// clock, and not to the object.
func IsSignatureError(code, detail string) bool {
	switch code {
	case "ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch", "RequestTimeTooSkewed":
		return true
	}
	// S3 gives both of these the code AccessDenied.
	detail = strings.ToLower(detail)
	return strings.Contains(detail, "expired") || strings.Contains(detail, "not valid yet") || strings.Contains(detail, "not yet valid")
}

// parseRetryAfter measures a date against the server's own Date, not the local clock.
func parseRetryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	retryAt, retryErr := http.ParseTime(value)
	sentAt, dateErr := http.ParseTime(header.Get("Date"))
	if retryErr != nil || dateErr != nil {
		return 0
	}
	return min(max(retryAt.Sub(sentAt), 0), maxRetryAfter)
}
