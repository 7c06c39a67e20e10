package origin

import "strings"

// GetDatasetDirectory returns the directory of a URL directly below its origin's prefix,
// which for an upload is its dataset, or "" if there is none. Of nested prefixes, the
// longest counts. chunkURL must have passed CheckURL.
func (s *Set) GetDatasetDirectory(chunkURL string) string {
	object, _ := parseLocation(chunkURL) // An invalid URL has an empty key.
	prefixLength := 0
	for _, origin := range s.origins {
		if origin.prefix.contains(object) {
			prefixLength = max(prefixLength, len(origin.prefix.key))
		}
	}
	if directory, _, found := strings.Cut(strings.TrimPrefix(object.key[prefixLength:], "/"), "/"); found {
		return directory
	}
	return ""
}
