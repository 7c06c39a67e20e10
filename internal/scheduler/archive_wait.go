package scheduler

import "context"

// No archive is written yet, so these do not wait.

func (s *server) waitUntilArchived(context.Context, uint64) error { return nil }

func (s *server) waitUntilDurable(context.Context, uint64, string) error { return nil }

func (s *server) checkArchiveBacklog() error { return nil }
