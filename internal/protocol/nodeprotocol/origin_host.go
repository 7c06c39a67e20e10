package nodeprotocol

import "strings"

// GetOriginHost returns the host of an object's URL, which is the bucket of an s3:// URL.
func GetOriginHost(objectURL string) string {
	_, location, _ := strings.Cut(objectURL, "://")
	host, _, _ := strings.Cut(location, "/")
	return host
}

// RefusalPrefix starts the message of a download that failed on a response's status or
// headers, and not on the object's bytes. Workers of every release send it.
const RefusalPrefix = "GET "
