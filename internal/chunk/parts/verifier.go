package parts

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ErrFalseClaim means that the bytes of a part contradict its pb.PartClaims.
var ErrFalseClaim = errors.New("the part differs from its description")

// Verifier is an io.Writer for the bytes of a copy, which confirms the PartClaims of its order, if any.
type Verifier struct {
	order *pb.DownloadOrder
	// objectHash is nil without claims, and with stateError.
	objectHash hash.Hash
	stateError error
}

// NewVerifier accepts any order.
func NewVerifier(order *pb.DownloadOrder) *Verifier {
	v := &Verifier{order: order}
	if claims := order.GetPartClaims(); claims != nil {
		v.objectHash, v.stateError = ResumeSHA256(claims.GetStartState(), order.GetPartOffset())
	}
	return v
}

// Write never fails.
func (v *Verifier) Write(data []byte) (int, error) {
	if v.objectHash != nil {
		v.objectHash.Write(data)
	}
	return len(data), nil
}

// Finish follows the last byte. part has the written bytes, and index is their format.Result.Index.
func (v *Verifier) Finish(part io.ReaderAt, index *rows.Index) error {
	claims, offset := v.order.GetPartClaims(), v.order.GetPartOffset()
	end := offset + v.order.GetChunk().GetSize()
	switch {
	case claims == nil:
		return nil
	case v.stateError != nil:
		return fmt.Errorf("%w: %w", ErrFalseClaim, v.stateError)
	case !bytes.Equal(GetEndState(v.objectHash, end == v.order.GetObjectSize()), claims.GetEndState()):
		return fmt.Errorf(
			"%w: the bytes %d:%d do not lead to the stated state of the object's SHA-256",
			ErrFalseClaim,
			offset,
			end,
		)
	}
	for _, span := range claims.GetRowSpans() {
		defect, err := v.findDefectInSpan(
			span,
			io.NewSectionReader(part, span.GetOffset()-offset, span.GetSize()),
			index,
		)
		if defect != nil {
			return fmt.Errorf(
				"%w: in the bytes %d:%d, %w",
				ErrFalseClaim,
				span.GetOffset(),
				span.GetOffset()+span.GetSize(),
				defect,
			)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// findDefectInSpan takes the index of a JSON Lines part, which is its only span, or nil.
func (v *Verifier) findDefectInSpan(span *pb.RowSpan, lines *io.SectionReader, index *rows.Index) (defect, err error) {
	keys, chunkKeys := span.GetKeys(), v.order.GetPartClaims().GetChunkKeys()
	if index == nil {
		chunk := &pb.ChunkSpec{
			Start:  keys.GetStart(),
			End:    keys.GetEnd(),
			Size:   span.GetSize(),
			Format: format.JSONLines,
		}
		keyField := format.Table{Name: span.GetTable()}.GetKeyField(v.order.GetKeyField())
		if index, err = rows.Validate(lines, chunk, keyField); format.IsInvalid(err) {
			return err, nil
		} else if err != nil {
			return nil, err
		}
	}
	var first, last [1]byte
	_, firstError := lines.ReadAt(first[:], 0)
	_, lastError := lines.ReadAt(last[:], span.GetSize()-1)
	const byteOrderMarkStart = 0xef
	switch {
	case firstError != nil || lastError != nil:
		return nil, cmp.Or(firstError, lastError)
	case keys.GetStart() > chunkKeys.GetStart() && first[0] == byteOrderMarkStart:
		return errors.New("a byte order mark follows other rows"), nil
	case keys.GetEnd() < chunkKeys.GetEnd() && last[0] != '\n':
		return errors.New("the last line continues in the next part"), nil
	case index.RowCount != span.GetRowCount():
		return fmt.Errorf(
			"%w: it has %d rows, expected %d",
			format.ErrOtherTables,
			index.RowCount,
			span.GetRowCount(),
		), nil
	}
	return nil, nil
}
