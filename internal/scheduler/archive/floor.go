package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
)

// This file bounds the head from below without a listing. A versioned bucket can end a listing
// early, and without an error, at the delete markers that a collection has left.

// floorFormatLine starts each floor's object. The segment number and a signature follow.
const floorFormatLine = "chunksched archive floor 1\n"

// floor is the newest object of floorDirectory. The zero value means that there is none.
type floor struct {
	index uint64
	// firstSegment is a number that the log has reached, and from which nothing is collected. It is 0 if isDamaged.
	firstSegment uint64
	isDamaged    bool
}

func getFloorStatement(firstSegment uint64) []byte {
	return []byte(floorFormatLine + formatNumber(firstSegment))
}

// readFloor returns a damaged floor after any failure.
func (a *Archive) readFloor(ctx context.Context, index uint64) floor {
	content, err := a.readSmallObject(ctx, floorDirectory, index)
	firstSegment := parseNumber(string(bytes.TrimPrefix(content, []byte(floorFormatLine))))
	statement := getFloorStatement(firstSegment)
	if signature, hasStatement := bytes.CutPrefix(content, statement); err != nil || !hasStatement || !a.credentials.VerifyStatement(statement, signature) {
		return floor{index: index, isDamaged: true}
	}
	return floor{index: index, firstSegment: firstSegment}
}

// findFloor returns the newest floor, whose index is at least index. A listing only passes over missing or unreadable floors.
func (a *Archive) findFloor(ctx context.Context, index uint64) (floor, error) {
	for {
		var readErr error
		for step := uint64(1); step > 0 && readErr == nil; {
			switch _, err := a.readSmallObject(ctx, floorDirectory, index+step); {
			case err == nil:
				index, step = index+step, 2*step
			case errors.Is(err, fs.ErrNotExist):
				step /= 2
			case errors.Is(err, context.DeadlineExceeded):
				return floor{}, err
			default:
				readErr = err
			}
		}
		listed, err := a.listNumbers(ctx, floorDirectory, index+1)
		switch {
		case err == nil && len(listed) > 0:
			index = getLast(listed)
		case err != nil || readErr != nil:
			return floor{}, cmp.Or(readErr, err)
		case index == 0:
			return floor{}, nil
		default:
			return a.readFloor(ctx, index), nil
		}
	}
}

// refreshFloor takes one read if known is still the newest floor.
func (a *Archive) refreshFloor(ctx context.Context, known floor) (floor, error) {
	switch _, err := a.readSmallObject(ctx, floorDirectory, known.index+1); {
	case errors.Is(err, fs.ErrNotExist):
		return known, nil
	case err != nil:
		return floor{}, err
	}
	return a.findFloor(ctx, known.index+1)
}

// raiseFloor permits the collection below the checkpoint of head, which a writer has confirmed.
// It returns the first segment of the preceding floor, or 0.
func (a *Archive) raiseFloor(ctx context.Context, head *Head) (uint64, error) {
	firstSegment := head.Checkpoint.GetFirstSegment()
	signature, err := a.credentials.Authority().SignStatement(getFloorStatement(firstSegment))
	if err != nil {
		return 0, err
	}
	for range maxConflictCount {
		newest, err := a.findFloor(ctx, 0)
		if err == nil && newest.isDamaged {
			err = a.checkCheckpointExists(ctx, head)
		}
		switch {
		case err != nil:
			return 0, err
		case newest.firstSegment >= firstSegment && newest.index == 1:
			return 0, nil
		case newest.firstSegment >= firstSegment:
			return a.readFloor(ctx, newest.index-1).firstSegment, nil
		}
		err = a.createObject(ctx, floorDirectory, formatNumber(newest.index+1), append(getFloorStatement(firstSegment), signature...))
		if !errors.Is(err, fs.ErrExist) {
			return newest.firstSegment, err
		}
	}
	return 0, fmt.Errorf("write a floor: %w", ErrConflict)
}
