package fastpath_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// script is a handler's calls, as words.
type script string

func (s script) run(writer http.ResponseWriter, content []byte) {
	for word := range strings.FieldsSeq(string(s)) {
		action, argument, _ := strings.Cut(word, "=")
		number, _ := strconv.Atoi(argument)
		switch action {
		case "write":
			_, _ = writer.Write(content[:number])
			content = content[number:]
		case "flush":
			_ = http.NewResponseController(writer).Flush()
		case "status":
			writer.WriteHeader(number)
		case "abort":
			panic(http.ErrAbortHandler)
		case "panic":
			panic("a bug")
		case "omit":
			writer.Header()[argument] = nil
		default:
			writer.Header().Add(action, argument)
		}
	}
}

func TestResponsesEqualThoseOfNetHTTP(t *testing.T) {
	content := []byte("text")
	for len(content) < 1<<20 {
		content = append(content, rand.Text()...)
	}
	scripts := []script{
		"", "flush", "status=404 write=10", "status=204 write=1", "Content-Length=5 status=304 write=5", "status=404 status=200",
		"A=1 A=2 Content-Type=a/b write=1 Late=1", "omit=Content-Type write=1", "Connection=close write=1",
		"abort", "panic", "write=10 abort", "write=10 flush abort", "write=10 flush panic", "Content-Length=20 write=10 flush abort",
		"Content-Length=20 write=10", "Content-Length=20 write=10 write=11", "Content-Length=0", "write=1 flush write=0 flush write=2",
	}
	for _, size := range []int{1, 16<<10 - 200, 16 << 10, 128 << 10, 128<<10 + 1} {
		scripts = append(scripts,
			script(fmt.Sprintf("Content-Length=%d write=%d", size, size)),
			script(fmt.Sprintf("Content-Length=%d write=%d flush write=7 write=%[2]d", 2*size+7, size)),
			script(fmt.Sprintf("write=%d flush write=%[1]d write=7 write=%[1]d", size)),
			script(fmt.Sprintf("write=%d flush write=%[1]d flush abort", size)))
	}
	runWithAndWithoutTLS(t, func(t *testing.T, start startFunc) {
		server := start(httpserver.Config{}, func(writer http.ResponseWriter, request *http.Request) {
			script(request.Header.Get("Script")).run(writer, content)
		})
		// fetchAnswer also returns the status of a second request on the same connection.
		fetchAnswer := func(method string, calls script, isFastPath bool) (answer, int) {
			request := fmt.Sprintf("%s / HTTP/1.1\r\nHost: test\r\nScript: %s\r\n", method, calls)
			if !isFastPath {
				request += "Content-Length: 0\r\n"
			}
			client := server.connect(request + "\r\n")
			defer client.Close()
			result := client.readAnswer(method)
			if result.status != 0 {
				require.Equal(t, isFastPath, result.isFastPath)
				if _, err := http.ParseTime(result.header.Get("Date")); err == nil {
					result.header.Set("Date", "valid")
				}
			}
			result.isFastPath = false
			result.header.Del(pathHeader)
			return result, client.send(getRequest).readAnswer(http.MethodGet).status
		}
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			for _, calls := range scripts {
				expected, expectedNext := fetchAnswer(method, calls, false)
				actual, actualNext := fetchAnswer(method, calls, true)
				assert.True(t, expected.body == actual.body, "%s %s: the body differs", method, calls)
				expected.body, actual.body = "", ""
				assert.Equal(t, expected, actual, "%s %s", method, calls)
				assert.Equal(t, expectedNext, actualNext, "%s %s", method, calls)
			}
		}
	})
}

func TestFieldValuesCannotInjectFields(t *testing.T) {
	result := startServer(t, false, httpserver.Config{}, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("A", "1\r\nInjected: 1")
		writer.Header()["Injected: 1\r\nB"] = []string{"1"}
		_, _ = io.WriteString(writer, "body")
	}).connect(getRequest).readAnswer(http.MethodGet)
	assert.True(t, result.isFastPath)
	assert.Equal(t, "body", result.body)
	assert.NotContains(t, result.header, "Injected")
}
