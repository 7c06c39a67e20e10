package queryserver_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

var shortRequest = workerapi.Request{Kind: workerapi.RowsProof, Version: 1, From: 500, To: 540}

func (f fixture) fetchOverHTTP(request workerapi.Request) (status int, body string) {
	recorder := f.sendRequest(http.MethodGet, strings.TrimPrefix(request.GetPath(), workerapi.VersionPrefix), "")
	return recorder.Code, recorder.Body.String()
}

func (f fixture) isAnsweredInline(request workerapi.Request) bool {
	_, isAnswered := f.AnswerInline(nil, request)
	return isAnswered
}

func TestInlineAnswersEqualThoseOverHTTP(t *testing.T) {
	testenv.RequireCachedReads(t)
	// Only the top of the tree of 20 MB is in the process's memory.
	f := newFixture(t, queryserver.Config{}, generateRows(0, 200000))
	assert.False(t, f.isAnsweredInline(shortRequest), "opening the copy can block")
	for _, request := range []workerapi.Request{
		shortRequest, {Kind: workerapi.RowsProof, Version: 1, From: 500, To: 540, ResumeOffset: 520 * rowSize},
		{Kind: workerapi.RowsProof, Version: 1, From: 199990, To: 1 << 30}, {Kind: workerapi.BytesProof, Version: 1, From: 1e7, To: 1e7 + 50000},
	} {
		_, expected := f.fetchOverHTTP(request)
		actual, isAnswered := f.AnswerInline([]byte("prefix"), request)
		require.True(t, isAnswered, "%+v", request)
		assert.Equal(t, "prefix"+expected, string(actual))
	}
	for _, request := range []workerapi.Request{
		{Kind: workerapi.BytesProof, Version: 2, To: 1}, {Kind: workerapi.BytesProof, Version: 1, From: -1, To: 1}, {Kind: workerapi.BytesProof, Version: 1, To: 64 << 10},
		{Kind: workerapi.RowsProof, Version: 1, From: 2, To: 1}, {Kind: workerapi.RowsProof, Version: 1, From: 500, To: 540, ResumeOffset: -1},
	} {
		assert.False(t, f.isAnsweredInline(request), "%+v", request)
	}
}

func TestDamagedCopyIsLeftToTheHandlerThatReportsIt(t *testing.T) {
	testenv.RequireCachedReads(t)
	for name, damage := range map[string]func(fixture){
		"altered":   func(f fixture) { f.damageByte(t, 1, 520*rowSize) },
		"truncated": func(f fixture) { require.NoError(t, os.Truncate(workerfiles.FindPath(f.directory, "chunks", 1), 0)) },
	} {
		reportCount := 0
		f := newFixture(t, queryserver.Config{OnCorrupt: func(uint64, error) { reportCount++ }}, generateRows(0, 1000))
		f.fetchOverHTTP(shortRequest)
		require.True(t, f.isAnsweredInline(shortRequest))
		damage(f)
		assert.False(t, f.isAnsweredInline(shortRequest), name)
		status, _ := f.fetchOverHTTP(shortRequest)
		assert.Equal(t, workerapi.StatusCorrupt, status, name)
		assert.Equal(t, 1, reportCount, name)
	}
}

func TestInlineAnswersObeyTheLimits(t *testing.T) {
	testenv.RequireCachedReads(t)
	// Either limit allows about 100 answers a second, and 10 at once.
	for _, config := range []queryserver.Config{{QueryCapacity: 100}, {UploadLimit: 500e3}} {
		f := newFixture(t, config, generateRows(0, 1000))
		f.fetchOverHTTP(shortRequest)
		startedAt, answerCount := time.Now(), 0.0
		for range 1000 {
			if f.isAnsweredInline(shortRequest) {
				answerCount++
			}
		}
		assert.Positive(t, answerCount)
		assert.LessOrEqual(t, answerCount, 10+100*time.Since(startedAt).Seconds())
	}
}
