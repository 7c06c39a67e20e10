package origin

import (
	"context"
	"fmt"
	"regexp"
	"slices"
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
	// intermediate holds the prefixes between former and current in a chain of moves.
	intermediate []location
}

func newMovedOrigin(formerText, currentText string, config SetConfig) (configuredOrigin, error) {
	former, err := parseLocation(strings.TrimSuffix(formerText, "/"))
	if err != nil {
		return configuredOrigin{}, err
	}
	current, err := newOrigin(currentText, config)
	return configuredOrigin{former, movedBackend{former: former, current: current}}, err
}

// followChainedMoves turns A=B into A=C if B=C is configured too.
func (s *Set) followChainedMoves() error {
	resolved := slices.Clone(s.origins)
	for index, origin := range s.origins {
		moved, isMoved := origin.backend.(movedBackend)
		if !isMoved {
			continue
		}
		if prefix, intermediate := s.findFinalPrefix(moved); prefix != moved.current.prefix {
			current, err := newBackend(prefix, s.config)
			if err != nil {
				return fmt.Errorf("invalid origin %q: %w", prefix, err)
			}
			resolved[index].backend = movedBackend{moved.former, configuredOrigin{prefix, current}, intermediate}
		}
	}
	s.origins = resolved
	return nil
}

// findFinalPrefix follows the moves of first's destination up to a prefix that is listed as an origin, or has not moved.
// Moves that form a cycle are not followed.
func (s *Set) findFinalPrefix(first movedBackend) (prefix location, intermediate []location) {
	prefix = first.current.prefix
	for range s.origins {
		isListed := slices.ContainsFunc(s.origins, func(origin configuredOrigin) bool { return origin.prefix == prefix && !isMovedBackend(origin.backend) })
		next, isMoved := s.findLongestPrefix(prefix.join("")).backend.(movedBackend)
		if isListed || !isMoved {
			return prefix, intermediate
		}
		intermediate = append(intermediate, prefix)
		if prefix.key == next.former.key {
			prefix = next.current.prefix
		} else {
			prefix = next.relocate(prefix)
		}
	}
	return first.current.prefix, nil
}

// IsMovedThrough reports whether intermediateURL lies between formerURL and its current location in a chain of moves.
func (s *Set) IsMovedThrough(formerURL, intermediateURL string) bool {
	former, formerErr := parseLocation(formerURL)
	intermediate, intermediateErr := parseLocation(intermediateURL)
	moved, _ := s.findLongestPrefix(former).backend.(movedBackend)
	return formerErr == nil && intermediateErr == nil &&
		slices.ContainsFunc(moved.intermediate, func(prefix location) bool { return prefix.contains(intermediate) })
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
