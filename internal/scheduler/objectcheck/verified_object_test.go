package objectcheck

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// readServedRowCounts reads the chunk published from an origin that answers the request for the whole
// object from whole, and all others from ranged. It sends 10 kB after each interval.
func readServedRowCounts(t *testing.T, published, ranged, whole string, interval time.Duration) ([]*pb.TableSummary, error) {
	client := &origin.Client{HTTP: &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
		content, recorder := ranged, httptest.NewRecorder()
		if header := request.Header.Get("Range"); header == "" || strings.HasPrefix(header, "bytes=0-") && header != "bytes=0-3" {
			content = whole
		}
		http.ServeContent(recorder, request, "", time.Time{}, strings.NewReader(content))
		response := recorder.Result()
		response.Request, response.Body = request, io.NopCloser(slowBody{request.Context(), response.Body, interval, func() {}})
		return response, nil
	})}}
	spec := &pb.ChunkSpec{Url: "http://origin.test/rows", Size: int64(len(published)), Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(published))), Format: format.Parquet}
	object := origin.ObjectReader{Context: t.Context(), Client: client, URL: spec.GetUrl(), Size: spec.GetSize(), StallTimeout: time.Minute}
	return readVerifiedObject(&Checker{objectVerifications: semaphore.NewWeighted(1)}, object, spec, format.ReadTables)
}

func encodePaddedRows(t *testing.T, rowCount int) string {
	rows := make([]struct{ Key int64 }, rowCount)
	return formattest.EncodeParquet(t, rows, parquet.KeyValueMetadata("padding", strings.Repeat("x", 4*tailSize)))
}

func TestFooterInTheOriginCountsOnlyIfItHasThePublishedBytes(t *testing.T) {
	published := encodePaddedRows(t, 1000)
	overwritten, invalid := strings.Replace(published, "xxxx", "yyyy", 1), strings.Repeat("x", len(published))
	synctest.Test(t, func(t *testing.T) {
		counts, err := readServedRowCounts(t, published, published, published, time.Millisecond)
		require.NoError(t, err)
		assert.Equal(t, format.SummarizeRows(1000), counts)
		_, err = readServedRowCounts(t, invalid, invalid, invalid, time.Millisecond)
		assert.ErrorIs(t, err, format.ErrInvalidParquet, "an earlier release has published it")

		for name, served := range map[string]struct{ ranged, whole string }{
			"overwritten":                {overwritten, overwritten},
			"overwritten by other bytes": {invalid, invalid},
			"repaired between the reads": {overwritten, published},
		} {
			counts, err := readServedRowCounts(t, published, served.ranged, served.whole, time.Millisecond)
			assert.ErrorIs(t, err, errOtherContents, name)
			assert.False(t, format.IsInvalid(err), "%s: a format error waives the guards", name)
			assert.Nil(t, counts, name)
		}
	})
}

func TestVerificationOfATricklingObjectTimesOut(t *testing.T) {
	published := encodePaddedRows(t, 1000)
	synctest.Test(t, func(t *testing.T) {
		_, err := readServedRowCounts(t, published, published, published, time.Second)
		require.Error(t, err)
		assert.False(t, isContentsError(err))
	})
}

func TestVerificationOutlastsItsShareOfASlowOrigin(t *testing.T) {
	const paddingSize, bytesPerSecond = 4 << 20, 3 * minCheckBytesPerSecond / 2 / maxObjectVerifications
	published := formattest.EncodeParquet(t, []struct{ Key int64 }{{1}}, parquet.KeyValueMetadata("padding", strings.Repeat("x", paddingSize)))
	synctest.Test(t, func(t *testing.T) {
		counts, err := readServedRowCounts(t, published, published, published, 10_000*time.Second/bytesPerSecond)
		require.NoError(t, err)
		assert.Equal(t, format.SummarizeRows(1), counts)
	})
}
