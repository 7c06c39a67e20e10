package apiserver

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file undoes the update of a dataset's format with the restore that has made it.

// undoChanges calls undo, which reverts or cancels the changes of ids.
func (s *apiService) undoChanges(ctx context.Context, ids []uint64, undo func() error) error {
	var formats []*catalog.RestoredFormat
	for _, id := range ids {
		view := s.driver.Lock()
		restored := view.Catalog().FindRestoredFormat(id)
		view.Unlock()
		if restored != nil {
			formats = append(formats, restored)
		}
	}
	if err := undo(); err != nil {
		return err
	}
	for _, restored := range formats {
		effect, err := driver.ReadAsLeader(s.driver, func(view driver.View) (*pb.CatalogEffect, error) {
			return view.Catalog().ResolveFormatAfterUndo(restored), nil
		})
		if effect != nil {
			// A repetition of the call would find the change undone.
			_, err = s.driver.CommitEffect(context.WithoutCancel(ctx), effect)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
