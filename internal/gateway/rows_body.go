package gateway

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

// This file reads the body of POST /rows: the parameters of GET as a JSON object.

// maxRowsBodySize has room for scan.MaxValueCount hashes of 32 bytes.
const maxRowsBodySize = 8 << 20

// rowsBody has the JSON of the members that are lists, or nil.
type rowsBody struct{ where, fields []byte }

// readRowsBody adds the scalar members to e.parameters.
func (e *exchange) readRowsBody() (body rowsBody, _ error) {
	if e.request.Method != http.MethodPost {
		return body, nil
	}
	data, err := e.readBody(maxRowsBodySize)
	if err != nil {
		return body, err
	}
	names := map[string]bool{}
	isObject := utf8.Valid(data) && rows.VisitMembers(rows.TrimLine(data, true), func(encodedName, value []byte) {
		name := string(encodedName)
		switch {
		case err != nil || value[0] == 'n':
		case !slices.Contains(rowsParameters, name) && !slices.Contains(commonParameters, name):
			err = newUnknownParameterProblem(name, rowsParameters)
		case names[name] || e.parameters.Has(name):
			err = newProblem(codeInvalidParameter, "parameter %s occurs twice", name)
		case name == whereParameter:
			body.where = value
		case name == fieldsParameter && value[0] == '[':
			body.fields = value
		case value[0] == '[' || value[0] == '{':
			err = newProblem(codeInvalidParameter, "parameter %s is %.60s: expected one value", name, value)
		default:
			e.parameters.Set(name, decodeScalar(value))
		}
		if err == nil {
			names[name] = true
		}
	})
	if !isObject {
		return body, newProblem(codeInvalidBody, "the body is no JSON object in UTF-8")
	}
	if err == nil {
		err = e.parseCommonParameters()
	}
	return body, err
}

// decodeScalar returns the text of a string, a number or a Boolean, as in a URL.
func decodeScalar(value []byte) string {
	if value[0] == '"' {
		value = rows.DecodeString(value)
	}
	return string(value)
}

// visitElements stops at the first error. It treats any other valid JSON value as a list of itself.
func visitElements(list []byte, visit func(element []byte) error) (err error) {
	if list[0] != '[' {
		return visit(list)
	}
	gjson.ParseBytes(list).ForEach(func(_, element gjson.Result) bool {
		err = visit([]byte(element.Raw))
		return err == nil
	})
	return err
}

// estimateMemory is like scan.EstimateFilterMemory. parseFilter stops at the limits.
func (b rowsBody) estimateMemory() int {
	itemCount := func(list []byte) int {
		return min(bytes.Count(list, []byte(","))+bytes.Count(list, []byte(".")), 2*scan.MaxValueCount)
	}
	return scan.EstimateValueMemory(itemCount(b.where)+itemCount(b.fields), len(b.where)+len(b.fields))
}

func (b rowsBody) parseFilter(filter *scan.Filter) (err error) {
	if b.fields != nil {
		filter.Fields, err = parseFieldList(b.fields)
	}
	if b.where != nil && err == nil {
		filter.Conditions, err = parseAlternatives(b.where)
	}
	return err
}

func parseFieldList(list []byte) (fields []string, err error) {
	var quoted []string
	err = visitElements(list, func(name []byte) error {
		if quoted = append(quoted, string(name)); name[0] != '"' || len(quoted) > scan.MaxValueCount {
			return newProblem(
				codeInvalidParameter,
				"fields has %.60s: expected up to %d names",
				name,
				scan.MaxValueCount,
			)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(quoted) == 0 {
		return nil, newProblem(codeInvalidParameter, "fields is empty: omit it to select all")
	}
	return scan.ParseFields(strings.Join(quoted, ","))
}

func parseAlternatives(list []byte) ([]scan.Condition, error) {
	var filter scan.Filter
	alternativeCount, valueCount, selectsAll := 0, 0, false
	err := visitElements(list, func(object []byte) (err error) {
		formerCount := len(filter.Conditions)
		isObject := rows.VisitMembers(object, func(name, value []byte) {
			var condition scan.Condition
			if err == nil {
				condition, err = parseCondition(string(name), value, scan.MaxValueCount-valueCount)
			}
			if err == nil {
				condition.Alternative, valueCount = alternativeCount, valueCount+len(condition.Values)
				filter.Conditions = append(filter.Conditions, condition)
				err = filter.CheckLimits()
			}
		})
		if !isObject {
			return newProblem(
				codeInvalidParameter,
				`where has %.60s: expected objects such as {"address": ["0x1f98"]}`,
				object,
			)
		}
		if len(filter.Conditions) > formerCount {
			alternativeCount++
		} else {
			selectsAll = true
		}
		return err
	})
	switch {
	case err != nil || selectsAll:
		return nil, err
	case alternativeCount == 0:
		return nil, newProblem(codeInvalidParameter, "where is empty: omit it to select all rows")
	}
	return filter.Conditions, nil
}

// parseCondition reads up to one value more than maxValueCount, so that Filter.CheckLimits refuses it.
func parseCondition(field string, operands []byte, maxValueCount int) (scan.Condition, error) {
	condition, err := scan.ParseField(field)
	if err != nil {
		return condition, err
	}
	newProblemAt := func(value []byte) error {
		return newProblem(
			codeInvalidParameter,
			`field %.80q of where has %.60s: expected a list of values, or {"gte": A, "lt": B} with one or both`,
			field,
			value,
		)
	}
	if operands[0] != '{' {
		return condition, visitElements(operands, func(value []byte) error {
			switch {
			case value[0] == '[' || value[0] == '{':
				return newProblemAt(value)
			case value[0] == 'n':
				condition.MatchesNull = true
			case len(condition.Values) <= maxValueCount:
				condition.Values = append(condition.Values, decodeScalar(value))
			}
			return nil
		})
	}
	bounds := map[string]**string{"gte": &condition.LowerBound, "lt": &condition.UpperBound}
	rows.VisitMembers(operands, func(name, value []byte) {
		if bound := bounds[string(name)]; bound == nil || *bound != nil || strings.IndexByte("n[{", value[0]) >= 0 {
			err = newProblemAt(operands)
		} else {
			*bound = new(decodeScalar(value))
		}
	})
	if condition.LowerBound == nil && condition.UpperBound == nil {
		err = newProblemAt(operands)
	}
	return condition, err
}
