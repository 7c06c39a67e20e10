package manifest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var digest = strings.Repeat("ab", 32)

// expandDigests replaces HASH and UPPERHASH by a valid digest.
func expandDigests(text string) string {
	return strings.NewReplacer("UPPERHASH", strings.ToUpper(digest), "HASH", digest).Replace(text)
}

const (
	header    = "start,end,url,size,sha256\n"
	firstRow  = "-5,1000000,a/é.jsonl,10,HASH\n"
	secondRow = "1000000,9007199254740993,b.bin,0,HASH\n"
	firstJSON = `{"start":-5,"end":1000000,"url":"a/é.jsonl","size":10,"sha256":"HASH"}` + "\n"
	cleanCSV  = header + firstRow + secondRow
	cleanJSON = firstJSON + `{"start":1000000,"end":9007199254740993,"url":"b.bin","size":0,"sha256":"HASH"}` + "\n"
)

func TestReadGivesTheSameChunksForEverySpelling(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expandDigests(cleanCSV))
	require.NoError(t, err)
	expected := []*pb.ChunkSpec{
		{Start: -5, End: 1000000, Url: "a/é.jsonl", Size: 10, Sha256: digest},
		{Start: 1000000, End: 1<<53 + 1, Url: "b.bin", Sha256: digest},
	}
	for name, text := range map[string]string{
		"CSV":                  cleanCSV,
		"JSON Lines":           cleanJSON,
		"no header":            firstRow + secondRow,
		"unsorted":             header + secondRow + firstRow,
		"semicolons":           strings.ReplaceAll(cleanCSV, ",", ";"),
		"tabs":                 strings.ReplaceAll(cleanCSV, ",", "\t"),
		"padding":              strings.ReplaceAll(cleanCSV, ",", " , "),
		"CRLF":                 strings.ReplaceAll(cleanCSV, "\n", "\r\n"),
		"CR":                   strings.ReplaceAll(cleanJSON, "\n", "\r"),
		"no final line feed":   strings.TrimSpace(cleanCSV),
		"byte order mark":      "\ufeff" + cleanJSON,
		"UTF-16":               utf16,
		"title":                "sep=,\nBackfill of \"blocks\", March\n\n" + cleanCSV,
		"title above JSON":     "Backfill\n" + cleanJSON,
		"empty rows":           header + "\n,,,,\n" + firstRow + "  \n" + secondRow + ",,,,\n",
		"comments":             "# made by etl\n" + header + "#0,1,c,1,HASH\n" + firstRow + secondRow,
		"concatenated":         header + firstRow + header + secondRow + firstRow,
		"upper case":           "Start,END, URL ,Size,SHA-256\n" + strings.ReplaceAll(firstRow+secondRow, "HASH", "UPPERHASH"),
		"other columns":        "id,sha256,size,url,end,start,\n\"#1\",HASH,10,a/é.jsonl,1000000,-5\n# March\n\"two\nlines\",HASH,0,b.bin,9007199254740993,1000000,\n",
		"title without header": "sep=,\nBackfill of 2024,,,,\n" + firstRow + secondRow,
		"title with numbers":   "Backfill, 2024, 3\n" + cleanCSV,
		"spreadsheet integers": header + "-5.0,\"1,000,000\",a/é.jsonl,10.00,HASH\n1 000 000,9007199254740993,b.bin,0,HASH\n",
		"JSON strings":         strings.NewReplacer(":-5,", `:"-5","note":[1],`, `"url"`, `"URL"`).Replace(cleanJSON),
	} {
		t.Run(name, func(t *testing.T) {
			chunks, err := Read(strings.NewReader(expandDigests(text)))
			require.NoError(t, err)
			require.Len(t, chunks, len(expected))
			for index, chunk := range chunks {
				assert.True(t, proto.Equal(expected[index], chunk), "chunk %d is %v", index, chunk)
			}
		})
	}
}

func TestReadNamesTheLineAndTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                       "found no JSON object, and no CSV header",
		header:                                   "has no records",
		"start,end,url,size\n0,1,a,1\n":          "line 1: the header has no column sha256",
		"start,end,url,size,sha256,Size\n":       "line 1: the header has two columns named size",
		"0,x,a,1,HASH\n" + secondRow:             "line 1: found a record before a header",
		"Title\n\n" + header + "0,1,a,1,abc":     `line 4: sha256 "abc" is not 64 hexadecimal digits`,
		header + "#REF!,5,a,1,HASH":              `line 2: start "#REF!"`,
		"#N/A,5,a,1,HASH\n" + secondRow:          "line 1: found a record before a header",
		header + "5,5,a,1,HASH":                  "line 2: invalid range 5:5",
		header + "0,1,a,-1,HASH":                 "line 2: size -1 is negative",
		header + "0,1,,1,HASH":                   "line 2: url is missing or empty",
		header + "0,1,a,1":                       "line 2: sha256 is missing or empty",
		header + "0,1,a,b,1,HASH":                "line 2: found 6 fields, expected 5",
		header + "0,1.000,a,1,HASH":              `line 2: end "1.000" is not an unambiguous`,
		header + "0,1,a,5E+08,HASH":              `line 2: size "5E+08" is not an unambiguous`,
		header + "0,1,\xe9,1,HASH":               "line 2: url \"\ufffd\" is not valid UTF-8",
		header + "0,1,\"a,1,HASH\n":              "line 2: extraneous or missing",
		cleanCSV + "-5,1000000,c,10,HASH":        "line 4: range -5:1000000 overlaps range -5:1000000 of line 2",
		header + "0,9007199254740992.0,a,1,HASH": "line 2: end",
		"[" + firstJSON + "]":                    "line 1: found a JSON array",
		firstJSON + "\n{\"start\":":              "line 3: expected one JSON object on each line",
		firstJSON + `{"start":1,"Start":2}`:      "line 2: field start appears twice",
		`{"start":true}`:                         "line 1: start has the invalid value true",
		`{"a":` + strings.Repeat("[", 1<<20):     "line 1: expected one JSON object",
	} {
		_, err := Read(strings.NewReader(expandDigests(text)))
		assert.ErrorContains(t, err, expected, "manifest %.200q", text)
	}
}

func TestReadRefusesLinesThatMayBeRecords(t *testing.T) {
	const ticketHeader = "ticket,start,end,url,size,sha256,note\n"
	for text, expected := range map[string]string{
		"0,5,a,1,\n" + secondRow:                                "line 1: found a title or an invalid record",
		"Title\n0,5\n" + secondRow:                              "line 2: found a title or an invalid record",
		",,a,,\n" + secondRow:                                   "line 1: found a title or an invalid record",
		"0;5;a;1;abc\n" + secondRow:                             "line 1: found a title or an invalid record",
		"#N/A,5,a,1,#N/A\n" + secondRow:                         "line 1: found a title or an invalid record",
		"0,5,a,1,\n" + cleanCSV:                                 "line 1: found a title or an invalid record",
		"size,end,url,start,hash\n0,5,a,1,HASH":                 "line 1: the header has no column sha256",
		cleanCSV + "#REF!,5,a,1,#REF!":                          `line 4: start "#REF!"`,
		cleanCSV + "#REF!,#REF!,#REF!,#REF!,#REF!":              `line 4: start "#REF!"`,
		ticketHeader + "#42,0,5,a,1,HASH":                       "line 2: found a comment or a record",
		ticketHeader + "#42,0,5,a,1,":                           "line 2: found a comment or a record",
		ticketHeader + "# day-2,0,5,a,1,HASH,x":                 "line 2: found a comment or a record",
		"url,start,end,size,sha256\n#1,0,5,1,HASH":              "line 2: found a comment or a record",
		ticketHeader + "1,0,5,a,1,HASH,\"\n2,5,9,b,1,HASH,\"\n": "line 2: a quoted value includes line 3",
		cleanCSV + "# a,\"\n5,9,b,1,HASH,\"\n":                  "line 4: a quoted value includes line 5",
	} {
		_, err := Read(strings.NewReader(expandDigests(text)))
		assert.ErrorContains(t, err, expected, "manifest %q", text)
	}
}

func TestReadParsesTheFormatField(t *testing.T) {
	chunks, err := Read(strings.NewReader(expandDigests("start,end,url,size,sha256,format\n0,1,a,1,HASH,Opaque\n1,2,b,1,HASH,\n")))
	require.NoError(t, err)
	assert.Equal(t, pb.ChunkFormat_CHUNK_FORMAT_OPAQUE, chunks[0].Format)
	assert.Equal(t, pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED, chunks[1].Format)
}

func FuzzReadReturnsOnlyValidChunks(f *testing.F) {
	f.Add(expandDigests(cleanCSV))
	f.Add(expandDigests(cleanJSON))
	f.Fuzz(func(t *testing.T, text string) {
		chunks, _ := Read(strings.NewReader(text))
		for index, chunk := range chunks {
			require.Less(t, chunk.Start, chunk.End)
			require.Len(t, chunk.Sha256, 64)
			require.True(t, index == 0 || chunks[index-1].End <= chunk.Start)
		}
	})
}

func BenchmarkRead200000Records(b *testing.B) {
	var text strings.Builder
	text.WriteString(header)
	for index := range 200_000 {
		fmt.Fprintf(&text, "%d,%d,s3://archive/history/%d.jsonl,500000000,%s\n", index, index+1, index, digest)
	}
	for b.Loop() {
		_, err := Read(strings.NewReader(text.String()))
		require.NoError(b, err)
	}
}

func TestReadParsesThePatchFields(t *testing.T) {
	const patchHeader = "start,end,url,size,sha256,BLAKE3,Patch URL,patch_size,base-sha256\n"
	expected := &pb.ChunkSpec{End: 1, Url: "a", Size: 9, Sha256: digest, Root: digest, Patch: &pb.Patch{Url: "p", Size: 5, BaseSha256: []string{digest, digest}}}
	for _, text := range []string{
		patchHeader + "0,1,a,9,HASH,UPPERHASH,p,5,HASH UPPERHASH\n1,2,b,9,HASH,,,,\n",
		`{"start":0,"end":1,"url":"a","size":9,"sha256":"HASH","blake3":"HASH","patch_url":"p","patch_size":5,"base_sha256":["HASH","HASH"]}`,
	} {
		chunks, err := Read(strings.NewReader(expandDigests(text)))
		require.NoError(t, err)
		assert.True(t, proto.Equal(expected, chunks[0]), "the chunk is %v", chunks[0])
	}
	for cells, message := range map[string]string{
		",,5,HASH":  "line 2: patch_url is missing or empty",
		",p,0,HASH": "line 2: patch_size 0 is not positive",
		",p,5,abc":  `line 2: base_sha256 "abc" is not 64`,
		"abc,,,":    `line 2: blake3 "abc" is not 64`,
	} {
		_, err := Read(strings.NewReader(expandDigests(patchHeader + "0,1,a,9,HASH," + cells)))
		assert.ErrorContains(t, err, message)
	}
}
