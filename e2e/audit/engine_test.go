package audit

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
)

func writeEngineAnswer(writer io.Writer, from, to int64, tag int, query string) {
	_, _ = fmt.Fprintf(writer, "%d %d %d %s\n", from, to, tag, query)
}

// serveEngineQuery is the workers' engine. Its answer names the range, the file's tag and the client's body.
func serveEngineQuery(writer http.ResponseWriter, request *http.Request) {
	parameters := request.URL.Query()
	from, fromErr := strconv.ParseInt(parameters.Get("from"), 10, 64)
	to, toErr := strconv.ParseInt(parameters.Get("to"), 10, 64)
	query, bodyErr := io.ReadAll(request.Body)
	tag, fileErr := readTag(parameters.Get("path"))
	if err := errors.Join(fromErr, toErr, bodyErr, fileErr); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writeEngineAnswer(writer, from, to, tag, string(query))
}

func readTag(path string) (tag int, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	prefix := make([]byte, 64)
	_, err = io.ReadFull(file, prefix)
	if err == nil {
		_, err = fmt.Sscanf(string(prefix), `{"key":%d,"tag":%d`, new(int64), &tag)
	}
	return tag, err
}
