package gateway

import (
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/router"
)

const (
	fromParameter               = "from"
	toParameter                 = "to"
	allowGapsParameter          = "allow_gaps"
	allowUnknownFieldsParameter = "allow_unknown_fields"
	allowStaleParameter         = "allow_stale"
	minSnapshotParameter        = "min_snapshot"
	snapshotParameter           = "snapshot"
	tableParameter              = "table"
	whereParameter              = "where"
	fieldsParameter             = "fields"
	formatParameter             = "format"
	explainParameter            = "explain"
	waitParameter               = "wait"
	cursorParameter             = "cursor"
	limitParameter              = "limit"
	sinceParameter              = "since"
	requireAgreementParameter   = "require_agreement"
)

// commonParameters apply to every endpoint.
var commonParameters = []string{minSnapshotParameter, allowStaleParameter}

var rowsParameters = []string{
	whereParameter, fieldsParameter, allowUnknownFieldsParameter, limitParameter, explainParameter, formatParameter,
	snapshotParameter, tableParameter, fromParameter, toParameter, allowGapsParameter, followParameter, cursorParameter,
}

type keyRange = snapshot.KeyRange

// parseParameters refuses unknown and repeated parameters: a misspelled bound
// would otherwise silently select the whole dataset.
func (e *exchange) parseParameters(accepted []string) (err error) {
	if e.parameters, err = url.ParseQuery(e.request.URL.RawQuery); err != nil {
		return newProblem(codeInvalidParameter, "invalid query string: %v", err)
	}
	for name, values := range e.parameters {
		if !slices.Contains(commonParameters, name) && !slices.Contains(accepted, name) {
			return newUnknownParameterProblem(name, accepted)
		}
		if len(values) > 1 && name != whereParameter {
			return newProblem(codeInvalidParameter, "parameter %s has the values %q: expected one", name, values)
		}
	}
	return e.parseCommonParameters()
}

func newUnknownParameterProblem(name string, accepted []string) error {
	return newProblem(
		codeInvalidParameter,
		"unknown parameter %.200q: expected %s",
		name,
		strings.Join(slices.Concat(accepted, commonParameters), ", "),
	)
}

func (e *exchange) parseCommonParameters() (err error) {
	e.allowStale, err = e.parseBoolean(allowStaleParameter, e.server.config.ServeStale)
	if err == nil && e.parameters.Has(minSnapshotParameter) {
		e.minSnapshot, err = parseNumber(minSnapshotParameter, e.parameters.Get(minSnapshotParameter))
	}
	return err
}

func parseNumber(name, text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newProblem(codeInvalidParameter, "invalid %s %q: expected a non-negative integer", name, text)
	}
	return number, nil
}

// rangeRequest holds the parameters from, to and allow_gaps.
type rangeRequest struct {
	keyRange
	hasFrom, hasTo, allowGaps bool
}

func (e *exchange) parseKey(name string) (key int64, present bool, err error) {
	if !e.parameters.Has(name) {
		return 0, false, nil
	}
	if key, err = strconv.ParseInt(e.parameters.Get(name), 10, 64); err != nil {
		return 0, false, newProblem(codeInvalidParameter, "invalid %s %q: expected a 64-bit integer", name, e.parameters.Get(name))
	}
	return key, true, nil
}

func (e *exchange) parseRangeRequest() (request rangeRequest, err error) {
	if request.Start, request.hasFrom, err = e.parseKey(fromParameter); err != nil {
		return request, err
	}
	if request.End, request.hasTo, err = e.parseKey(toParameter); err != nil {
		return request, err
	}
	if request.hasFrom && request.hasTo && request.Start > request.End {
		return request, newProblem(codeInvalidParameter, "from %d is above to %d", request.Start, request.End)
	}
	request.allowGaps, err = e.parseBoolean(allowGapsParameter, false)
	return request, err
}

// parseBoolean returns defaultValue for an omitted parameter.
func (e *exchange) parseBoolean(name string, defaultValue bool) (bool, error) {
	if !e.parameters.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.ParseBool(e.parameters.Get(name))
	if err != nil {
		return false, newProblem(codeInvalidParameter, "invalid %s %q: expected true or false", name, e.parameters.Get(name))
	}
	return value, nil
}

// pinRangeRequest is parseRangeRequest, and pins the snapshot that the request selects.
func (e *exchange) pinRangeRequest() (rangeRequest, error) {
	request, err := e.parseRangeRequest()
	switch {
	case err != nil:
		return request, err
	case e.parameters.Has(snapshotParameter):
		return request, e.pinExactSnapshot()
	}
	return request, e.pinSnapshot(0)
}

// serveKeyRange pins a snapshot, and calls serve with the requested dataset and range.
// Until the first byte of the answer, it may call serve again on a newer snapshot, unless the request names one.
func (e *exchange) serveKeyRange(serve func(*router.Dataset, keyRange) error) error {
	request, err := e.pinRangeRequest()
	if err != nil {
		return err
	}
	if e.exactSnapshot != 0 {
		e.query.IncludeReplicasOf(e.exactSnapshot)
		dataset, keys, err := e.resolveKeyRange(request)
		if err != nil {
			return err
		}
		return serve(dataset, keys)
	}
	return e.query.RunWithRestart(e.request.Context(), func(query *router.Query) error {
		if query.Snapshot() != e.query.Snapshot() {
			e.writer.Header().Del("Content-Length")
			e.writer.Header().Del("Content-Type")
			e.setQuery(query)
		}
		e.query = query
		dataset, keys, err := e.resolveKeyRange(request)
		if err != nil {
			return err
		}
		return serve(dataset, keys)
	})
}

// resolveKeyRange returns the requested dataset and range once it has checked
// that the range has no gap. An omitted bound is the dataset's own.
func (e *exchange) resolveKeyRange(request rangeRequest) (*router.Dataset, keyRange, error) {
	dataset, err := e.findDataset()
	if err != nil {
		return nil, keyRange{}, err
	}
	if !request.hasFrom || !request.hasTo {
		start, end, hasChunks := e.findBounds(dataset)
		if !hasChunks {
			return dataset, keyRange{}, nil
		}
		if !request.hasFrom {
			request.Start = start
		}
		if !request.hasTo {
			request.End = end
		}
	}
	if request.allowGaps {
		return dataset, request.keyRange, nil
	}
	if start, end, found := e.findGap(dataset, request.keyRange); found {
		failure := newProblem(codeRangeGap, "no visible chunk of dataset %q covers the keys [%d, %d) in snapshot %d; set allow_gaps=true to skip gaps",
			dataset.Name, start, end, e.getSnapshotNumber())
		failure.Gap = &keyRange{Start: start, End: end}
		return nil, keyRange{}, failure
	}
	return dataset, request.keyRange, nil
}
