package frozen

import (
	"crypto/sha256"
	"net/url"
	"regexp"
	"strings"
	"time"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file tracks the objects that the cluster has uploaded, so that unreferenced
// ones can be deleted.
//
// Each upload's name ends in a random token. So no other cluster uploads to it, and
// after its collection the same bytes get another name, which a delayed DELETE cannot
// hit. The collection is committed before the DELETE is sent, and no change can name
// the object from then on. Ages are elapsed time (see elapsed.go), not wall time.

// upload mirrors pb.UploadRecord.
type upload struct {
	url    string
	size   int64
	epoch  uint64
	usedAt time.Duration
	// referenceCount counts the unexpired versions that name it as their object or patch.
	referenceCount                int
	awaitsSubmission, isCollected bool
}

// getObjectName returns the last segment of a URL. It identifies an upload however the
// URL is spelled, and after its origin has moved.
func getObjectName(objectURL string) string {
	name := objectURL[strings.LastIndexByte(objectURL, '/')+1:]
	if decoded, err := url.PathUnescape(name); err == nil {
		return decoded
	}
	return name
}

func (v *Version) listURLs() []string {
	if v.Patch != nil {
		return []string{v.URL, v.Patch.URL}
	}
	return []string{v.URL}
}

func (s *State) setUpload(entry upload) { s.uploads.Set(getObjectName(entry.url), entry) }

// FindUpload returns the URL that RegisterUpload would reuse for contentURL, or "".
func (s *State) FindUpload(contentURL string) string {
	found, prefix := "", getObjectName(contentURL)+"."
	s.uploads.Ascend(prefix, func(name string, entry upload) bool {
		// The history that a restore discarded may have collected an upload of an earlier epoch.
		isIntact := !s.isCollected(entry.url) && (entry.epoch == GetEpoch(s.number) || entry.referenceCount > 0)
		if isIntact && strings.HasPrefix(entry.url, contentURL+".") {
			found = entry.url
		}
		return found == "" && strings.HasPrefix(name, prefix)
	})
	return found
}

// isOwnUpload reports whether this history would know if the object had been collected.
func (s *State) isOwnUpload(objectURL string) bool {
	entry, found := s.uploads.Get(getObjectName(objectURL))
	return found && entry.url == objectURL && entry.epoch == GetEpoch(s.number)
}

func (s *State) applyRegisterUpload(command *pb.RegisterUpload) {
	s.recordUploadBeginning(command.GetTarget())
	if command.GetTarget() != nil && command.GetContentUrl() == "" {
		return
	}
	entry, found := s.uploads.Get(getObjectName(s.FindUpload(command.GetContentUrl())))
	if !found {
		entry = upload{url: command.GetContentUrl() + "." + command.GetToken(), size: command.GetSize(), epoch: GetEpoch(s.number)}
	}
	entry.usedAt, entry.awaitsSubmission = s.elapsed, true
	s.setUpload(entry)
}

func (s *State) addUploadReferences(version *Version, count int) {
	for _, objectURL := range version.listURLs() {
		if entry, found := s.uploads.Get(getObjectName(objectURL)); found {
			entry.referenceCount += count
			entry.usedAt, entry.awaitsSubmission = s.elapsed, entry.awaitsSubmission && count < 0
			// Only a restore references a collected upload. Its deletion then needs a new collection.
			entry.isCollected = entry.isCollected && !s.HasVersion3()
			s.setUpload(entry)
		}
	}
}

// isCollectable also holds for a collected upload, whose deletion may have been interrupted.
func (s *State) isCollectable(entry upload, minAge time.Duration) bool {
	if entry.awaitsSubmission {
		// A short minAge must not fail a publisher that is still uploading.
		minAge = max(minAge, s.Retention())
	}
	return entry.referenceCount == 0 && (entry.isCollected || s.elapsed-entry.usedAt >= minAge)
}

// uploadNamePattern matches a SHA-256, an optional generation, and the token of a registration.
var uploadNamePattern = regexp.MustCompile(`^[0-9a-f]{64}(-[0-9]+)?\.[a-z2-7]{26}$`)

// HasUploadName reports whether some cluster has registered the object, and so may collect it.
func HasUploadName(objectURL string) bool {
	return uploadNamePattern.MatchString(getObjectName(objectURL))
}

func (s *State) applyCollectUploads(command *pb.CollectUploads) error {
	if s.restoring || s.settings.AreDeletionsPaused() {
		return Errorf(Conflict, "deletions are paused, by a switch, a restore or a migration, so no object was deleted")
	}
	for _, objectURL := range command.GetUrls() {
		entry, found := s.uploads.Get(getObjectName(objectURL))
		if found && s.isCollectable(entry, time.Duration(command.GetOlderThanNanoseconds())) {
			s.markCollected(entry)
		}
	}
	return nil
}

func (s *State) markCollected(entry upload) {
	entry.isCollected = true
	s.setUpload(entry)
	s.history.tombstones.Set(newUploadTombstone(entry.url))
}

// cancelCollection follows the verification of a restored version's object, whose DELETE has failed or been undone.
func (s *State) cancelCollection(objectURL string) {
	s.history.tombstones.Delete(newUploadTombstone(objectURL))
	if entry, _ := s.uploads.Get(getObjectName(objectURL)); entry.isCollected {
		entry.isCollected = false
		s.setUpload(entry)
	}
}

func (s *State) applyForgetUploads(urls []string) {
	for _, objectURL := range urls {
		if s.isCollected(objectURL) {
			s.uploads.Delete(getObjectName(objectURL))
		}
	}
}

func newUploadTombstone(objectURL string) tombstone {
	digest := sha256.Sum256([]byte("upload\x00" + getObjectName(objectURL)))
	return tombstone{key: contentKey(digest[:])}
}

func (s *State) isCollected(objectURL string) bool {
	_, found := s.history.tombstones.Get(newUploadTombstone(objectURL))
	return found
}

// restartUploadAges follows a restore: changes that it discarded may have referenced
// any upload. Collections that the replaced state knows of stay in force.
func (s *State) restartUploadAges(replaced *State) {
	for _, entry := range s.uploads.Values() {
		entry.usedAt = s.elapsed
		s.setUpload(entry)
		if replaced.isCollected(entry.url) {
			s.markCollected(entry)
		}
	}
}

// markCollectedObjects follows restartUploadAges: a backup can name objects that have been deleted since.
func (s *State) markCollectedObjects() {
	for version := range s.Versions() {
		if !version.IsLive() || !s.isCollected(version.URL) {
			continue
		}
		version.Object = ObjectWrong
		if version.Phase == Pending {
			// The check fails its change, which workers' remaining copies would otherwise make visible.
			version.Object = ObjectUnchecked
		}
	}
}

// countUploadReferences follows the loading of a checkpoint.
func (s *State) countUploadReferences() {
	for version := range s.Versions() {
		for _, objectURL := range version.listURLs() {
			if entry, found := s.uploads.Get(getObjectName(objectURL)); found && version.Phase != Expired {
				entry.referenceCount++
				s.setUpload(entry)
			}
		}
	}
}

func (u upload) toRecord() *pb.UploadRecord {
	return &pb.UploadRecord{
		Url: u.url, Size: u.size, Epoch: u.epoch, UsedAtNanoseconds: int64(u.usedAt), AwaitsSubmission: u.awaitsSubmission, Collected: u.isCollected,
	}
}

func (s *State) loadUpload(record *pb.UploadRecord) {
	s.setUpload(upload{
		url: record.GetUrl(), size: record.GetSize(), epoch: record.GetEpoch(), usedAt: time.Duration(record.GetUsedAtNanoseconds()),
		awaitsSubmission: record.GetAwaitsSubmission(), isCollected: record.GetCollected(),
	})
}
