package nodeprotocol

import "strings"

// GetOriginHost returns the host of an object's URL, which is the bucket of an s3:// URL.
func GetOriginHost(objectURL string) string {
	_, location, _ := strings.Cut(objectURL, "://")
	host, _, _ := strings.Cut(location, "/")
	return host
}
