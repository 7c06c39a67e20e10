package catalog

import (
	"net/url"
	"path"
	"regexp"
	"strings"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file tracks the objects that the cluster has uploaded, so that unreferenced
// ones can be deleted.
//
// Each upload's name ends in a random token. So no other cluster uploads to it, and
// after its collection the same bytes get another name, which a delayed DELETE cannot
// hit. The collection is archived before the DELETE is sent, and no change can name the
// object until long after that DELETE, when it fails as any missing object does. Ages are
// Commit.Elapsed, not wall time.

// upload mirrors pb.CatalogUpload.
type upload struct {
	url    string
	size   int64
	usedAt time.Duration
	// referenceCount counts the unexpired versions that name it as their object or patch.
	referenceCount                             int
	awaitsSubmission, isCollected, isInherited bool
}

// GetObjectName returns the last segment of a URL. It identifies an upload however the
// URL is spelled, and after its origin has moved.
func GetObjectName(objectURL string) string {
	name := objectURL[strings.LastIndexByte(objectURL, '/')+1:]
	if !strings.Contains(name, "%") {
		return name
	}
	if decoded, err := url.PathUnescape(name); err == nil {
		return decoded
	}
	return name
}

// uploadNamePattern matches a SHA-256, an optional generation, and the token of a registration.
var uploadNamePattern = regexp.MustCompile(`^[0-9a-f]{64}(-[0-9]+)?\.[a-z2-7]{26}$`)

// HasUploadName reports whether some cluster has registered the object, and so may collect it.
func HasUploadName(objectURL string) bool {
	const hashLength = 64
	name := GetObjectName(objectURL)
	return len(name) > hashLength && (name[hashLength] == '.' || name[hashLength] == '-') && uploadNamePattern.MatchString(name)
}

// trimUploadName removes the name of an upload, because a rerun may upload the same bytes under another.
func trimUploadName(objectURL string) string {
	if HasUploadName(objectURL) {
		objectURL, _ = path.Split(objectURL)
	}
	return objectURL
}

func (v Version) listURLs() []string {
	if v.Patch() != nil {
		return []string{v.URL(), v.Patch().URL}
	}
	return []string{v.URL()}
}

func (c *Catalog) getUpload(objectURL string) (upload, bool) {
	return c.uploads.Get(GetObjectName(objectURL))
}

func (c *Catalog) setUpload(entry upload) { c.uploads.Set(GetObjectName(entry.url), entry) }

// FindUpload returns the URL that a pb.AddUpload would reuse for contentURL, or "".
func (c *Catalog) FindUpload(contentURL string) string {
	found, prefix := "", GetObjectName(contentURL)+"."
	c.uploads.Ascend(prefix, func(name string, entry upload) bool {
		isIntact := !entry.isCollected && (!entry.isInherited || entry.referenceCount > 0)
		if isIntact && strings.HasPrefix(entry.url, contentURL+".") {
			found = entry.url
		}
		return found == "" && strings.HasPrefix(name, prefix)
	})
	return found
}

// IsOwnUpload reports whether the object is an upload that neither this history nor a lost one has collected.
func (c *Catalog) IsOwnUpload(objectURL string) bool {
	entry, found := c.getUpload(objectURL)
	return found && entry.url == objectURL && !entry.isInherited && !entry.isCollected
}

// IsKnownUpload reports whether this cluster has registered the object.
func (c *Catalog) IsKnownUpload(objectURL string) bool {
	_, found := c.getUpload(objectURL)
	return found || c.IsCollected(objectURL)
}

// IsCollected reports whether the object is being deleted, or is one of those deleted last.
func (c *Catalog) IsCollected(objectURL string) bool {
	entry, _ := c.getUpload(objectURL)
	return entry.isCollected || c.collectedUploads.byAge.Len() > 0 && c.collectedUploads.hasElement(hashUploadName(objectURL))
}

// isObjectCollected builds no URL in a cluster without uploads.
func (c *Catalog) isObjectCollected(version Version) bool {
	return c.uploads.Len()+c.collectedUploads.byAge.Len() > 0 && c.IsCollected(version.URL())
}

func hashUploadName(objectURL string) truncatedHash {
	return hashText([]byte("upload\x00" + GetObjectName(objectURL)))
}

// WasUploadSubmitted reports whether a change has named the object since its last registration.
func (c *Catalog) WasUploadSubmitted(object *pb.OriginObject) bool {
	entry, _ := c.getUpload(object.GetUrl())
	return !entry.awaitsSubmission
}

// IsInheritedUpload reports whether an upload that is not yet collected comes from a backup.
// The cluster that made the backup may still be running, and may need it.
func (c *Catalog) IsInheritedUpload(object *pb.OriginObject) bool {
	entry, _ := c.getUpload(object.GetUrl())
	return !entry.isCollected && entry.isInherited
}

func (c *Catalog) applyAddUpload(effect *pb.AddUpload) {
	ownURL := effect.GetContentUrl() + "." + effect.GetToken()
	reusedURL := ownURL
	if !effect.GetIsStored() {
		reusedURL = c.FindUpload(effect.GetContentUrl())
	}
	entry, found := c.getUpload(reusedURL)
	if !found {
		// The name may have been collected since the object was stored. Its submission is then refused.
		entry = upload{url: ownURL, size: effect.GetSize(), isCollected: effect.GetIsStored() && c.IsCollected(ownURL)}
	}
	entry.usedAt, entry.awaitsSubmission = c.commit.Elapsed, true
	c.setUpload(entry)
	c.outcome.Objects = []*pb.OriginObject{entry.toObject()}
}

func (c *Catalog) addUploadReferences(version Version, count int) {
	if c.uploads.Len() == 0 {
		return
	}
	for _, objectURL := range version.listURLs() {
		if entry, found := c.getUpload(objectURL); found {
			entry.referenceCount += count
			entry.usedAt, entry.awaitsSubmission = c.commit.Elapsed, entry.awaitsSubmission && count < 0
			c.setUpload(entry)
		}
	}
}

// isCollectable also holds for a collected upload, whose deletion may have been interrupted.
func (c *Catalog) isCollectable(entry upload, elapsed, minAge time.Duration) bool {
	if entry.awaitsSubmission {
		// A short minAge must not fail a publisher that is still uploading.
		minAge = max(minAge, c.Retention())
	}
	return entry.referenceCount == 0 && (entry.isCollected || elapsed-entry.usedAt >= minAge)
}

// ListCollectableUploads examines a bounded number of uploads, from cursor on.
// nextCursor is empty after the last.
func (c *Catalog) ListCollectableUploads(elapsed, minAge time.Duration, cursor string) (objects []*pb.OriginObject, nextCursor string) {
	// These bound the time under the scheduler's mutex, and the duration of one call's deletions.
	const maxExamined, maxObjects = 50_000, 256
	examinedCount := 0
	c.uploads.Ascend(cursor, func(name string, entry upload) bool {
		if examinedCount == maxExamined || len(objects) == maxObjects {
			nextCursor = name
			return false
		}
		examinedCount++
		if c.isCollectable(entry, elapsed, minAge) {
			objects = append(objects, entry.toObject())
		}
		return true
	})
	return objects, nextCursor
}

func (c *Catalog) applyCollectUploads(effect *pb.CollectUploads) error {
	if c.settings.AreDeletionsPaused() {
		return Errorf(Conflict, "deletions are paused, by a switch or a migration, so no object was deleted")
	}
	for _, objectURL := range effect.GetUrls() {
		if entry, found := c.getUpload(objectURL); found && c.isCollectable(entry, c.commit.Elapsed, time.Duration(effect.GetOlderThanNanoseconds())) {
			entry.isCollected = true
			c.setUpload(entry)
			c.outcome.Objects = append(c.outcome.Objects, entry.toObject())
		}
	}
	return nil
}

func (c *Catalog) applyForgetUploads(urls []string) {
	for _, objectURL := range urls {
		if entry, _ := c.getUpload(objectURL); entry.isCollected {
			c.uploads.Delete(GetObjectName(objectURL))
			c.collectedUploads.addElement(hashUploadName(objectURL), c.limits.collectedUploads)
		}
	}
}

func (u upload) toObject() *pb.OriginObject { return &pb.OriginObject{Url: u.url, Size: u.size} }

func (u upload) toRecord() *pb.CatalogUpload {
	return &pb.CatalogUpload{
		Url: u.url, Size: u.size, UsedAtNanoseconds: int64(u.usedAt), AwaitsSubmission: u.awaitsSubmission, Collected: u.isCollected, Inherited: u.isInherited,
	}
}
