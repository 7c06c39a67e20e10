package frames

import (
	"cmp"
	"crypto/tls"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// maxRecordPayload is that of TLS.
const maxRecordPayload = 16 << 10

// Writer sends whole frames. It is safe for concurrent use.
type Writer struct {
	Connection *tls.Conn
	// A blocked write fails after one to two times Timeout, so that few writes need a timer update.
	Timeout time.Duration

	mutex    sync.Mutex
	deadline time.Time
}

// WriteFrames closes the socket after a failure, which its reader then reports.
func (w *Writer) WriteFrames(data []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Until(w.deadline) < w.Timeout {
		w.deadline = time.Now().Add(2 * w.Timeout)
		_ = w.Connection.SetWriteDeadline(w.deadline) // It fails only on a closed socket.
	}
	if w.writeRecords(data) != nil {
		_ = w.Connection.NetConn().Close()
	}
}

func (w *Writer) writeRecords(data []byte) (err error) {
	if plain, canBatch := w.Connection.NetConn().(*socket.Conn); canBatch && len(data) > maxRecordPayload {
		plain.BeginBatch()
		defer func() { err = cmp.Or(plain.EndBatch(), err) }()
	}
	_, err = w.Connection.Write(data)
	return err
}
