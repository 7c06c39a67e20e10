package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/mattn/go-isatty"
)

const (
	// progressDelay keeps quick commands silent.
	progressDelay            = 750 * time.Millisecond
	terminalProgressInterval = 100 * time.Millisecond
	logProgressInterval      = 2 * time.Second
	// With line wrapping off, a long line can be overwritten like a short one.
	eraseLine, disableWrapping, enableWrapping = "\r\x1b[K", "\x1b[?7l", "\x1b[?7h"
)

// progressLine shows the state of a long operation: as one line that is rewritten
// on a terminal, and otherwise as occasional log lines. It is safe for concurrent use.
type progressLine struct {
	output     io.Writer
	isTerminal bool

	mutex      sync.Mutex
	nextUpdate time.Time
	text       string
}

func newProgressLine(output io.Writer) *progressLine {
	file, isFile := output.(*os.File)
	return &progressLine{output: output, isTerminal: isFile && isatty.IsTerminal(file.Fd()), nextUpdate: time.Now().Add(progressDelay)}
}

func (p *progressLine) update(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.nextUpdate) {
		return
	}
	text := replaceControlCharacters(fmt.Sprintf(format, arguments...))
	if text == p.text {
		return
	}
	p.text = text
	if p.isTerminal {
		p.nextUpdate = time.Now().Add(terminalProgressInterval)
		fmt.Fprint(p.output, eraseLine, disableWrapping, text, enableWrapping)
	} else {
		p.nextUpdate = time.Now().Add(logProgressInterval)
		fmt.Fprintln(p.output, text)
	}
}

// erase must precede any other output.
func (p *progressLine) erase() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isTerminal && p.text != "" {
		fmt.Fprint(p.output, eraseLine)
	}
	p.text = ""
}
