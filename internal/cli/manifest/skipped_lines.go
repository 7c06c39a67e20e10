package manifest

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const cellSeparators = ",;\t|"

var (
	digestPattern = regexp.MustCompile(`[0-9A-Fa-f]{64}`)
	numberPattern = regexp.MustCompile(`^[\s"]*[+-]?\d[\d.\s"]*$`)
	// spreadsheetErrorPattern matches a first cell such as #REF!, #NAME?, #N/A or ####.
	spreadsheetErrorPattern = regexp.MustCompile(`^#([\p{Lu}/0]+[!?]|N/A|#+) *[` + cellSeparators + `]`)
)

// resemblesRecord recognizes a CSV record even if a value is missing or invalid.
func resemblesRecord(line string) bool {
	return digestPattern.MatchString(line) || spreadsheetErrorPattern.MatchString(line) ||
		strings.ContainsFunc(cellSeparators, func(separator rune) bool {
			return (strings.Count(line, string(separator)) >= sizeField || strings.Contains(line, "://")) && countNumbers(line, separator) >= 2
		})
}

func countNumbers(line string, separator rune) (count int) {
	for cell := range strings.SplitSeq(line, string(separator)) {
		if numberPattern.MatchString(cell) {
			count++
		}
	}
	return count
}

// isSkipped recognizes a blank line or a comment, where no valid record starts with #. A
// record whose first cell is a spreadsheet error is neither: skipping it would lose a chunk.
func isSkipped(trimmedLine string) bool {
	text, hasCommentSign := strings.CutPrefix(trimmedLine, "#")
	return trimmedLine == "" || hasCommentSign && (!resemblesRecord(trimmedLine) || strings.ContainsAny(text[:1], " -{0123456789"))
}

// checkTitle examines the first lines of a manifest that has no header to end its title.
func (l *layout) checkTitle(lines []string) error {
	for index, line := range lines {
		cells := strings.Split(line, string(l.separator))
		if !isSkipped(strings.TrimSpace(line)) && !areBlank(cells) && (cells[0] == "" || countNumbers(line, l.separator) > 0) {
			return newAmbiguousTitleError(index+1, l.required)
		}
	}
	return nil
}

func newAmbiguousTitleError(line int, required requiredFields) error {
	return fmt.Errorf("line %d: found a title or an invalid record: start a title with \"# \", or give the record its %s", line, required)
}

// detectComment classifies the text of one CSV row, which starts at the line firstLine. It
// returns an error if either result could lose or add a chunk.
func (l *layout) detectComment(row string, firstLine int) (bool, error) {
	hasCommentSign := strings.HasPrefix(row, "#")
	if first, rest, _ := strings.Cut(row, "\n"); rest != "" {
		number, expectsRecord := firstLine, !hasCommentSign && !resemblesRecord(first)
		for line := range strings.Lines(rest) {
			number++
			if !resemblesRecord(line) {
				continue
			}
			if !expectsRecord {
				return false, fmt.Errorf("a quoted value includes line %d, which may be a record: remove the quotation marks or the line break", number)
			}
			expectsRecord = false
		}
	}
	if !hasCommentSign {
		return false, nil
	}
	isFirstColumnText := slices.Contains([]int{-1, urlField, formatField, patchURLField}, l.columns[0])
	if isFirstColumnText && resemblesRecord(row) {
		return false, errors.New("found a comment or a record whose first value starts with #: delete the line, or quote that value")
	}
	return isSkipped(row), nil
}
