package submission

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"strings"

	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file submits a change whose object has arrived with it. The object is in the origin before the
// submission enters the log, so no leader can acknowledge or decide a change that lacks it.

// StoreFunc replaces CheckFunc for such a request. It completes the request's addition, and stores the
// object under a name that ends in token.
type StoreFunc func(ctx context.Context, request *pb.ChangeRequest, token string) error

// SubmitWithObject is SubmitChanges for one request, which it modifies. The addition has its SHA-256, and no URL.
func (s *Submitter) SubmitWithObject(ctx context.Context, message Request, request *pb.ChangeRequest, store StoreFunc) ([]Answer, error) {
	return s.submitChanges(ctx, message, []*pb.ChangeRequest{request}, func(ctx context.Context, checked *submission) error {
		checked.hasObject = true
		// A call for another cluster commits nothing, so its object would have no registration.
		if _, err := driver.ReadLocal(s.driver, func(view driver.View) (any, error) {
			return nil, view.Catalog().CheckClusterID(message.GetClusterId())
		}); err != nil {
			return err
		}
		token := s.deriveToken(checked)
		if err := store(ctx, request, token); err != nil {
			return err
		}
		chunk := request.GetAdd()[0]
		registration := &pb.AddUpload{ContentUrl: strings.TrimSuffix(chunk.GetUrl(), "."+token), Token: token, Size: chunk.GetSize(), IsStored: true}
		checked.registration = &pb.CatalogEffect{Effect: &pb.CatalogEffect_AddUpload{AddUpload: registration}}
		return nil
	})
}

// deriveToken gives all attempts of a call one name, so that a retry registers what an interrupted attempt has stored.
func (s *Submitter) deriveToken(checked *submission) string {
	view := s.driver.Lock()
	defer view.Unlock()
	token := strings.ToLower(rand.Text())
	if key := checked.call.GetReceiptKey(); key != nil {
		// Another epoch may have collected the name without this catalog's knowledge.
		digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %x", view.Catalog().ClusterID(), view.Catalog().EpochStart(), key))
		derived := strings.ToLower(base32.StdEncoding.EncodeToString(digest[:])[:len(token)])
		if !view.Catalog().IsCollected(checked.request.GetAdd()[0].GetSha256() + "." + derived) {
			return derived
		}
	}
	return token
}

// convertCheckError returns nil unless err is a final refusal.
func convertCheckError(err error) error {
	if catalog.HasErrorCode(err, catalog.KeyConflict) {
		return err
	}
	return apierror.ConvertToRefusal(err)
}
