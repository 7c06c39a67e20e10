package archive

import "context"

// WasRecordedAs reports whether recordedURL, taken as it was before any move of its origin, answers with this store's objects.
func (a *Archive) WasRecordedAs(ctx context.Context, recordedURL string) (bool, error) {
	recorded, err := a.locator.openOtherEnd(a, recordedURL)
	if err != nil {
		return false, err
	}
	return a.IsSameStore(ctx, recorded)
}
