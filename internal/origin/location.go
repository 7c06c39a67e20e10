package origin

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

const (
	schemeS3     = "s3"
	maxURLLength = 2048
)

var defaultPorts = map[string]string{"http": ":80", "https": ":443"}

// location is a URL in canonical form. key is decoded and has no leading slash.
type location struct {
	scheme, host, key string
	// escapedKey is the path of a request. It keeps each escape of the submitted URL,
	// because a server may distinguish them: S3 reads "+" as a space, and "%2B" as "+".
	escapedKey string
}

func escapePath(path string) string { return (&url.URL{Path: "/" + path}).EscapedPath()[1:] }

// parseLocation does not validate the key. Its errors never quote the URL, which
// may hold a password or a signature.
func parseLocation(text string) (location, error) {
	if len(text) > maxURLLength {
		return location{}, fmt.Errorf("it has %d bytes, above the limit of %d", len(text), maxURLLength)
	}
	scheme, rest, _ := strings.Cut(text, "://")
	scheme = strings.ToLower(scheme)
	host, path, _ := strings.Cut(rest, "/")
	switch {
	case scheme != schemeS3 && defaultPorts[scheme] == "":
		return location{}, errors.New("expected the scheme s3://, https:// or http://")
	case strings.Contains(host, "@"):
		return location{}, errors.New("it must not contain a user name or password")
	case strings.ContainsAny(host, "?#"), scheme != schemeS3 && strings.ContainsAny(path, "?#"):
		return location{}, errors.New("it must not contain a query or fragment")
	}
	if parsed, err := url.Parse("//" + host); err != nil || parsed.Hostname() == "" || parsed.Host != host {
		return location{}, fmt.Errorf("invalid host %q", host)
	}
	if scheme == schemeS3 {
		// By the convention of S3 tools, the key is literal and not percent-encoded.
		return location{scheme, host, path, strings.ReplaceAll(escapePath(path), "+", "%2B")}, nil
	}
	key, err := url.PathUnescape(path)
	if err != nil {
		return location{}, err
	}
	if strings.Count(key, "/") != strings.Count(path, "/") {
		return location{}, errors.New("its path must not contain an encoded slash")
	}
	// Every percent sign of path starts a valid escape.
	escapedKey := strings.ReplaceAll(escapePath(path), "%25", "%")
	return location{scheme, strings.TrimSuffix(strings.ToLower(host), defaultPorts[scheme]), key, escapedKey}, nil
}

// validateKey refuses every key that a server or proxy might resolve to a path
// outside its prefix, even one that decodes twice or strips ";" parameters.
func validateKey(key string) error {
	if !utf8.ValidString(key) || strings.ContainsFunc(key, unicode.IsControl) {
		return errors.New("its path must be UTF-8 without control characters")
	}
	for segment := range strings.SplitSeq(key, "/") {
		if segment == "" || hidesSegment(segment, ".", "..") {
			return fmt.Errorf("its path must not contain the segment %q", segment)
		}
	}
	return nil
}

// hidesSegment reports whether some server could find one of the lower-case names in one segment of a key.
func hidesSegment(segment string, names ...string) bool {
	if isPlainSegment(segment) {
		return slices.Contains(names, segment)
	}
	decoded := separatorDecoder.Replace(strings.ToLower(segment))
	for part := range strings.FieldsFuncSeq(decoded, func(character rune) bool { return character == '/' || character == '\\' }) {
		if name, _, _ := strings.Cut(part, ";"); slices.Contains(names, name) {
			return true
		}
	}
	return false
}

// isPlainSegment reports whether a segment is in lower case and has no escape or separator. It may miss some.
func isPlainSegment(segment string) bool {
	for index := range len(segment) {
		if !isPlainByte[segment[index]] {
			return false
		}
	}
	return true
}

// isPlainByte replaces comparisons, which the digits of a hash would make unpredictable.
var isPlainByte = func() (table [256]bool) {
	for _, character := range []byte("abcdefghijklmnopqrstuvwxyz0123456789-_.=") {
		table[character] = true
	}
	return table
}()

var separatorDecoder = strings.NewReplacer("%2e", ".", "%2f", "/", "%5c", `\`, "%3b", ";")

// contains reports whether other lies below the prefix l.
func (l location) contains(other location) bool {
	return l.scheme == other.scheme && l.host == other.host && (l.key == "" || strings.HasPrefix(other.key, l.key+"/"))
}

func (l location) join(key string) location { return l.joinEscaped(key, escapePath(key)) }

func (l location) joinEscaped(key, escapedKey string) location {
	l.key = strings.TrimPrefix(l.key+"/"+key, "/")
	l.escapedKey = strings.TrimPrefix(l.escapedKey+"/"+escapedKey, "/")
	return l
}

func (l location) String() string {
	if l.scheme == schemeS3 {
		return schemeS3 + "://" + l.host + "/" + l.key
	}
	return l.scheme + "://" + l.host + "/" + l.escapedKey
}

// maxGeneration bounds the uploads of one content to an origin that damages each.
const maxGeneration = 15

// getUploadKey returns the content-addressed key of an upload, below an origin's
// prefix: DATASET/SHA256, and DATASET/SHA256-GENERATION after a wrong object.
func getUploadKey(dataset, digest string, generation uint32) (string, error) {
	if err := nodeprotocol.ValidateDatasetName(dataset); err != nil {
		return "", err
	}
	if decoded, err := hex.DecodeString(digest); err != nil || len(decoded) != sha256.Size {
		return "", fmt.Errorf("invalid sha256 %.80q: expected 64 hexadecimal digits", digest)
	}
	key := dataset + "/" + strings.ToLower(digest)
	switch {
	case generation > maxGeneration:
		return "", fmt.Errorf("generation %d of %s is above the limit of %d: find out why the origin stores wrong objects, and delete them", generation, key, maxGeneration)
	case generation > 0:
		key += "-" + strconv.Itoa(int(generation))
	}
	return key, nil
}

// tokenPattern matches the suffix that makes an upload's key one cluster's own.
var tokenPattern = regexp.MustCompile(`\.[a-z0-9]{16,64}$`)

// parseUploadKey accepts exactly the results of getUploadKey, with or without a token.
func parseUploadKey(key string) (dataset, digest string, ok bool) {
	key = tokenPattern.ReplaceAllString(key, "")
	dataset, name, _ := strings.Cut(key, "/")
	digest, generationText, _ := strings.Cut(name, "-")
	generation, _ := strconv.ParseUint(generationText, 10, 32) // The comparison refuses an invalid one.
	expected, err := getUploadKey(dataset, digest, uint32(generation))
	return dataset, digest, err == nil && key == expected
}

// redactURL removes the parts of a URL that can be secret, for messages.
func redactURL(text string) string {
	text, _, _ = strings.Cut(text, "?")
	if scheme, rest, ok := strings.Cut(text, "://"); ok {
		host, _, _ := strings.Cut(rest, "/")
		text = scheme + "://" + rest[strings.LastIndex(host, "@")+1:]
	}
	return text
}
