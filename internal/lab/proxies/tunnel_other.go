//go:build !linux

package main

import (
	"context"
	"errors"
	"time"
)

func runWithDistantHost(context.Context, time.Duration, func() error) error {
	return errors.New("distance needs Linux")
}
