package origin

import (
	"context"
	"regexp"
	"strings"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// movedPattern splits FORMER=CURRENT at an equals sign that precedes a scheme.
var movedPattern = regexp.MustCompile(`^(.+?)=([A-Za-z0-9]+://.*)$`)

// movedBackend serves the URLs of a former prefix from the current one, because
// the URL of a chunk version never changes.
type movedBackend struct {
	former  location
	current configuredOrigin
}

func newMovedOrigin(formerText, currentText string, config SetConfig) (configuredOrigin, error) {
	former, err := parseLocation(strings.TrimSuffix(formerText, "/"))
	if err != nil {
		return configuredOrigin{}, err
	}
	current, err := newOrigin(currentText, config)
	return configuredOrigin{former, movedBackend{former, current}}, err
}

// isRelocated reports whether reads of objectURL go to a moved prefix's current location.
func (s *Set) isRelocated(objectURL string) bool {
	found, _, _ := s.findOrigin(objectURL)
	return isMovedBackend(found)
}

func isMovedBackend(found backend) bool {
	_, isMoved := found.(movedBackend)
	return isMoved
}

func (b movedBackend) openArchiveStore(prefix location) ArchiveStore {
	return b.current.backend.openArchiveStore(b.relocate(prefix))
}

func (b movedBackend) relocate(object location) location {
	key := strings.TrimPrefix(strings.TrimPrefix(object.key, b.former.key), "/")
	segments := strings.Split(object.escapedKey, "/")
	return b.current.prefix.joinEscaped(key, strings.Join(segments[len(segments)-1-strings.Count(key, "/"):], "/"))
}

func (b movedBackend) resolve(ctx context.Context, object location) (string, error) {
	return b.current.backend.resolve(ctx, b.relocate(object))
}

func (b movedBackend) deleteObject(ctx context.Context, object location) error {
	return b.current.backend.deleteObject(ctx, b.relocate(object))
}

func (movedBackend) inspectTarget(context.Context, location) (uploadTarget, error) {
	return uploadTarget{}, errReadOnly
}

func (movedBackend) createUpload(context.Context, location, *pb.CreateUploadRequest) (*pb.CreateUploadResponse, error) {
	return nil, errReadOnly
}
