package rows_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// irregularFile has every irregularity of the format, and nested objects that look like rows.
const irregularFile = "\xef\xbb\xbf\n{\"key\":1}\n{\"key\":3,\"x\":{\"key\":0}}\r\n \n\t{\"key\":3} \n{\"x\":{\"key\":9},\"key\":5}\n\n{\"key\":7}"

// fileEndings can follow the last row.
var fileEndings = []string{"", " ", "\n", "\r\n", "\n ", "\n \n\n"}

type provenFile struct {
	data, tree []byte
	root       proof.Root
	index      *rows.Index
}

func newProvenFile(t require.TestingT, text string) provenFile {
	var builder proof.Builder
	spec := &pb.ChunkSpec{End: 1 << 40, Size: int64(len(text)), Format: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES}
	index, err := rows.Validate(io.TeeReader(strings.NewReader(text), &builder), spec, "")
	require.NoError(t, err)
	root, tree := builder.Finish()
	return provenFile{[]byte(text), tree, root, index}
}

func (f provenFile) encodeSpan(t require.TestingT, start, end int64) []byte {
	var encoding bytes.Buffer
	require.NoError(t, proof.EncodeWithRange(&encoding, bytes.NewReader(f.data), bytes.NewReader(f.tree), int64(len(f.data)), start, end))
	return encoding.Bytes()
}

func (f provenFile) encodeAnswer(t require.TestingT, from, to, resumeOffset int64) []byte {
	start, end, err := f.index.FindProofSpan(bytes.NewReader(f.data), from, to, resumeOffset)
	require.NoError(t, err)
	return f.encodeSpan(t, start, end)
}

func (f provenFile) newVerifier(encoding []byte, from, to, resumeOffset int64) *rows.Verifier {
	return rows.NewVerifier(bytes.NewReader(encoding), rows.Query{Root: f.root, Size: int64(len(f.data)), From: from, To: to, ResumeOffset: resumeOffset})
}

// filterRows is the reference, which uses no index.
func (f provenFile) filterRows(t require.TestingT, from, to int64) string {
	var output strings.Builder
	for line := range bytes.Lines(bytes.TrimPrefix(f.data, []byte("\ufeff"))) {
		if line = bytes.TrimSpace(line); len(line) == 0 {
			continue
		}
		var row struct{ Key int64 }
		require.NoError(t, json.Unmarshal(line, &row))
		if row.Key >= from && row.Key < to {
			output.WriteString(string(line) + "\n")
		}
	}
	return output.String()
}

// A sender can prove any span of the file. None may yield a wrong or incomplete answer.
func TestNoProvenSpanYieldsAWrongAnswer(t *testing.T) {
	for _, ending := range fileEndings {
		t.Run(fmt.Sprintf("%q", ending), func(t *testing.T) { checkEverySpan(t, newProvenFile(t, irregularFile+ending)) })
	}
}

func checkEverySpan(t *testing.T, file provenFile) {
	size, verifier := int64(len(file.data)), new(rows.Verifier)
	secondRowEnd := int64(strings.Index(irregularFile, "\r\n") + 2)
	for _, query := range []rows.Query{{To: 9}, {To: 1}, {From: 2, To: 4}, {From: 3, To: 6}, {From: 4, To: 4}, {From: 5, To: 8}, {From: 8, To: 9}, {From: 3, To: 6, ResumeOffset: secondRowEnd}} {
		query.Root, query.Size = file.root, size
		expected := file.filterRows(t, query.From, query.To)
		if query.ResumeOffset > 0 {
			_, expected, _ = strings.Cut(expected, "\n")
		}
		acceptedCount := 0
		for start := range size + 1 {
			for end := start; end <= size; end++ {
				verifier.Reset(bytes.NewReader(file.encodeSpan(t, start, end)), query)
				answer, err := io.ReadAll(verifier)
				if err == nil {
					acceptedCount++
					require.Equal(t, expected, string(answer), "span [%d, %d)", start, end)
					continue
				}
				require.ErrorIs(t, err, proof.ErrInvalid)
				require.True(t, strings.HasPrefix(expected, string(answer)), "span [%d, %d) yields %q", start, end, answer)
			}
		}
		require.Positive(t, acceptedCount)
	}
}

func TestSpanWithSurplusLeadingRowsIsRejected(t *testing.T) {
	file := newProvenFile(t, irregularFile)
	_, err := io.ReadAll(file.newVerifier(file.encodeSpan(t, 0, int64(len(file.data))), 7, 8, 0))
	require.ErrorIs(t, err, proof.ErrInvalid)
}

func TestProvenRowsEqualUnprovenRowsAcrossResumes(t *testing.T) {
	padding := rapid.SampledFrom([]string{"", "", "", " ", "\r", "\n", "\n \r\n\t", strings.Repeat("\n", 3000)})
	rapid.Check(t, func(t *rapid.T) {
		lines, key := []string{}, 0
		for range rapid.IntRange(0, 60).Draw(t, "rowCount") {
			key += rapid.IntRange(0, 2).Draw(t, "keyStep")
			value := strings.Repeat("x", rapid.SampledFrom([]int{0, 100, 3000, 40000}).Draw(t, "valueSize"))
			lines = append(lines, fmt.Sprintf(`%s{"value":%q,"key":%d}%s`, padding.Draw(t, "prefix"), value, key, padding.Draw(t, "suffix")))
		}
		byteOrderMark := rapid.SampledFrom([]string{"", "\xef\xbb\xbf"}).Draw(t, "byteOrderMark")
		file := newProvenFile(t, byteOrderMark+strings.Join(lines, "\n")+padding.Draw(t, "end"))
		from := rapid.Int64Range(-1, int64(key)+2).Draw(t, "from")
		to := rapid.Int64Range(from, int64(key)+2).Draw(t, "to")
		var answer []byte
		var resumeOffset int64
		for breakCount := rapid.IntRange(0, 3).Draw(t, "breakCount"); breakCount >= 0; breakCount-- {
			encoding := file.encodeAnswer(t, from, to, resumeOffset)
			var expectedErr error
			if breakCount > 0 {
				encoding, expectedErr = encoding[:len(encoding)*rapid.IntRange(0, 9).Draw(t, "tenths")/10], io.ErrUnexpectedEOF
			}
			verifier := file.newVerifier(encoding, from, to, resumeOffset)
			part, err := io.ReadAll(verifier)
			require.ErrorIs(t, err, expectedErr)
			if len(part) > 0 {
				answer, resumeOffset = append(answer, part...), verifier.GetResumeOffset()
			}
		}
		require.Equal(t, file.filterRows(t, from, to), string(answer))
	})
}

func FuzzVerifier(f *testing.F) {
	file := newProvenFile(f, irregularFile+"\n")
	for from := range uint8(9) {
		f.Add(file.encodeAnswer(f, int64(from), int64(from)+2, 0), from, uint8(2))
	}
	f.Fuzz(func(t *testing.T, encoding []byte, firstKey, keyCount uint8) {
		from, to := int64(firstKey), int64(firstKey)+int64(keyCount)
		expected := file.filterRows(t, from, to)
		answer, err := io.ReadAll(file.newVerifier(encoding, from, to, 0))
		if err == nil {
			require.Equal(t, expected, string(answer))
			return
		}
		require.True(t, errors.Is(err, proof.ErrInvalid) || errors.Is(err, io.ErrUnexpectedEOF), "error %v", err)
		require.True(t, strings.HasPrefix(expected, string(answer)))
	})
}

type recordedReservations []int

func (r *recordedReservations) ReserveBuffer(size int) error {
	*r = append(*r, size)
	return nil
}

func TestBufferOfALongRowIsReleasedAtShortRows(t *testing.T) {
	longRow := fmt.Sprintf("{\"key\":1,\"text\":%q}\n", strings.Repeat("x", 300_000))
	text := strings.Repeat(longRow+strings.Repeat("{\"key\":1}\n", 5000), 2)
	file := newProvenFile(t, text)
	var sizes recordedReservations
	answer, err := io.ReadAll(rows.NewVerifier(bytes.NewReader(file.encodeAnswer(t, 0, 2, 0)), rows.Query{Root: file.root, Size: int64(len(text)), To: 2, Memory: &sizes}))
	require.NoError(t, err)
	require.Equal(t, text, string(answer))
	require.Equal(t, recordedReservations{512 << 10, 0, 512 << 10, 0}, sizes)
}
