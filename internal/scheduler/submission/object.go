package submission

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file submits a change whose object has arrived with it. The object is in the origin before the
// submission enters the log, so no leader can acknowledge or decide a change that lacks it.

// registrationTimeout outlasts an election.
const registrationTimeout = time.Minute

// StoreFunc replaces CheckFunc for such a request. It completes the request's addition, and stores the
// object under a name that ends in token. It calls onWrite before each write, once the addition has that URL.
type StoreFunc func(ctx context.Context, request *pb.ChangeRequest, token string, onWrite func()) error

// SubmitWithObject is SubmitChanges for one request, which it modifies. The addition has its SHA-256, and no URL.
func (s *Submitter) SubmitWithObject(ctx context.Context, message Request, request *pb.ChangeRequest, store StoreFunc) ([]Answer, error) {
	var registration *pb.CatalogEffect
	prepare := func(ctx context.Context, checked *submission) error {
		checked.hasObject = true
		// A call for another cluster, or during an unconfirmed recovery, commits nothing, so its object would have no
		// registration.
		if _, err := driver.ReadLocal(s.driver, func(view driver.View) (any, error) {
			return nil, cmp.Or(view.Catalog().CheckClusterID(message.GetClusterId()), view.Core.CheckArchiveIsCurrent())
		}); err != nil {
			return err
		}
		token := s.deriveToken(checked)
		return store(ctx, request, token, func() {
			chunk := request.GetAdd()[0]
			registration = &pb.CatalogEffect{Effect: &pb.CatalogEffect_AddUpload{AddUpload: &pb.AddUpload{
				ContentUrl: strings.TrimSuffix(chunk.GetUrl(), "."+token), Token: token,
				Size: chunk.GetSize(), IsStored: true,
			}}}
			checked.registration = registration
		})
	}
	answers, err := s.submitChanges(ctx, message, []*pb.ChangeRequest{request}, prepare)
	if err != nil && registration != nil {
		caller := apicall.GetCaller(ctx)
		s.process.Go(func() { s.registerAbandonedObject(caller, registration) })
	}
	return answers, err
}

// registerAbandonedObject lets `origin gc` find the object of a call that has ended without its commit, and may never
// be repeated. Only a failure of this process, or a long one of the cluster, leaves that object unknown.
func (s *Submitter) registerAbandonedObject(caller pki.Identity, registration *pb.CatalogEffect) {
	ctx, cancel := context.WithTimeout(apicall.WithCaller(s.process.Context, caller), registrationTimeout)
	defer cancel()
	if _, err := s.committer.CommitOnAnyLeader(ctx, placement.NewEffectCommand(registration), true); err != nil {
		s.process.Logger.Warn("cannot register the object of an interrupted call, so `origin gc` may not know it",
			"url", registration.GetAddUpload().GetContentUrl()+"."+registration.GetAddUpload().GetToken(), "error", err)
	}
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
