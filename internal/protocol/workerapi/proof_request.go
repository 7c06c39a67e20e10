package workerapi

import "strconv"

// ProofKind selects one of the two endpoints of proven reads. Zero is invalid.
type ProofKind uint8

// The values are part of the wire format of package frames.
const (
	BytesProof ProofKind = iota + 1
	RowsProof
)

// ProofRequest is a proven read, independent of its transport.
type ProofRequest struct {
	Kind    ProofKind
	Version uint64
	// [From, To) are byte offsets for BytesProof, and keys for RowsProof.
	From, To int64
	// ResumeOffset is that of a rows.Query.
	ResumeOffset int64
}

// GetPath returns the path and query of the request over HTTP.
func (r ProofRequest) GetPath() string {
	if r.Kind == BytesProof {
		return GetProofPath(r.Version, r.From, r.To)
	}
	path := GetRowsProofPath(r.Version, r.From, r.To)
	if r.ResumeOffset != 0 {
		path += "&" + StartParameter + "=" + strconv.FormatInt(r.ResumeOffset, 10)
	}
	return path
}
