package controlstream

import (
	"context"
	"sync"
)

// outbox holds the unsent messages of one connection: the Hello and the newest
// report. A report repeats all that is unresolved, so an older one is redundant.
type outbox[Message NodeMessage] struct {
	mutex         sync.Mutex
	hello, report Message
	hasHello      bool
	ready         chan struct{}
}

func newOutbox[Message NodeMessage]() *outbox[Message] {
	return &outbox[Message]{ready: make(chan struct{}, 1)}
}

// put discards a report before the Hello, and a second Hello: both were meant
// for an earlier connection.
func (o *outbox[Message]) put(message Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch isHello := message.GetHello() != nil; {
	case isHello && !o.hasHello:
		o.hello, o.hasHello = message, true
	case !isHello && o.hasHello:
		o.report = message
	default:
		return
	}
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// drain passes messages to send until ctx ends or send fails.
func (o *outbox[Message]) drain(ctx context.Context, send func(Message) error) error {
	var none Message
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-o.ready:
		}
		o.mutex.Lock()
		messages := [...]Message{o.hello, o.report}
		o.hello, o.report = none, none
		o.mutex.Unlock()
		for _, message := range messages {
			if message == none {
				continue
			}
			if err := send(message); err != nil {
				return err
			}
		}
	}
}
