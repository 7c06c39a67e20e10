package pipeline

import "iter"

// Prefetch runs source in another goroutine, up to depth elements ahead. That has ended when the iteration returns.
func Prefetch[T any](source iter.Seq[T], depth int) iter.Seq[T] {
	return func(yield func(T) bool) {
		elements, stopped := make(chan T, depth), make(chan struct{})
		go func() {
			defer close(elements)
			for element := range source {
				select {
				case elements <- element:
				case <-stopped:
					return
				}
			}
		}()
		defer func() {
			close(stopped)
			for isOpen := true; isOpen; {
				_, isOpen = <-elements
			}
		}()
		for element := range elements {
			if !yield(element) {
				return
			}
		}
	}
}
