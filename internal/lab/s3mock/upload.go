package s3mock

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/xml"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// receiveBody stores the body of a PUT, and verifies the checksums that it states.
func (s *Server) receiveBody(request *http.Request, throttle throttle) (*Object, *apiError) {
	size := request.ContentLength
	if size < 0 {
		return nil, newError(http.StatusLengthRequired, "MissingContentLength")
	}
	offset, crc, hash := s.fileSize.Add(size)-size, crc64nvme.New(), sha256.New()
	outputs := []io.Writer{throttle, io.NewOffsetWriter(s.file, offset), crc}
	statedSHA256, statedCRC := request.Header.Get(sha256Header), request.Header.Get(crcHeader)
	if statedSHA256 != "" {
		outputs = append(outputs, hash)
	}
	if _, err := io.CopyBuffer(
		io.MultiWriter(outputs...),
		request.Body,
		make([]byte, min(size+1, maxWriteSize)),
	); err != nil {
		return nil, newError(http.StatusInternalServerError, "InternalError")
	}
	object := &Object{
		Content: io.NewSectionReader(s.file, offset, size),
		Size:    size,
		CRC:     crc.Sum64(),
		ETag:    rand.Text(),
	}
	if statedSHA256 != "" {
		object.SHA256 = hash.Sum(nil)
	}
	if statedSHA256 != base64.StdEncoding.EncodeToString(object.SHA256) ||
		statedCRC != "" && statedCRC != encodeCRC(object.CRC) {
		return nil, newError(http.StatusBadRequest, "BadDigest")
	}
	return object, nil
}

func (s *Server) createUpload(response http.ResponseWriter) {
	id := rand.Text()
	s.mutex.Lock()
	s.uploads[id] = map[int]*Object{}
	s.mutex.Unlock()
	writeXML(response, struct {
		XMLName xml.Name `xml:"InitiateMultipartUploadResult"`
		ID      string   `xml:"UploadId"`
	}{ID: id})
}

func (s *Server) addPart(response http.ResponseWriter, request *http.Request, part *Object) *apiError {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query := request.URL.Query()
	number, err := strconv.Atoi(query.Get("partNumber"))
	switch parts := s.uploads[query.Get("uploadId")]; {
	case parts == nil:
		return newError(http.StatusNotFound, "NoSuchUpload")
	case err != nil:
		return newError(http.StatusBadRequest, "InvalidArgument")
	default:
		parts[number] = part
	}
	response.Header().Set("ETag", `"`+part.ETag+`"`)
	return nil
}

// takeParts ends an upload, and returns the parts that the request's body lists.
func (s *Server) takeParts(request *http.Request) (parts concatenation, _ *apiError) {
	var list struct {
		Part []struct {
			PartNumber int
			ETag       string
		}
	}
	if err := xml.NewDecoder(request.Body).Decode(&list); err != nil {
		return nil, newError(http.StatusBadRequest, "MalformedXML")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := request.URL.Query().Get("uploadId")
	if s.uploads[id] == nil {
		return nil, newError(http.StatusNotFound, "NoSuchUpload")
	}
	for _, listed := range list.Part {
		part := s.uploads[id][listed.PartNumber]
		if part == nil || part.ETag != strings.Trim(listed.ETag, `"`) {
			return nil, newError(http.StatusBadRequest, "InvalidPart")
		}
		parts = append(parts, part)
	}
	delete(s.uploads, id)
	return parts, nil
}

func (s *Server) completeUpload(response http.ResponseWriter, request *http.Request) *apiError {
	parts, failure := s.takeParts(request)
	if failure != nil {
		return failure
	}
	object := &Object{Content: parts, ETag: rand.Text()}
	for _, part := range parts {
		object.Size, object.CRC = object.Size+part.Size, combineCRCs(object.CRC, part.CRC, part.Size)
	}
	if s.config.Checksums == scenario.ChecksumsSHA256 {
		hash := sha256.New()
		if _, err := io.Copy(hash, io.NewSectionReader(parts, 0, object.Size)); err != nil {
			return newError(http.StatusInternalServerError, "InternalError")
		}
		object.SHA256 = hash.Sum(nil)
	}
	if failure = s.storeObject(response, request, object); failure == nil {
		bucket, key, _ := strings.Cut(request.URL.Path[1:], "/")
		writeXML(response, struct {
			XMLName           xml.Name `xml:"CompleteMultipartUploadResult"`
			Bucket, Key, ETag string
		}{Bucket: bucket, Key: key, ETag: object.ETag})
	}
	return failure
}

// concatenation is the content of a multipart upload.
type concatenation []*Object

func (c concatenation) ReadAt(buffer []byte, offset int64) (total int, _ error) {
	for _, part := range c {
		if length := min(int64(len(buffer)-total), part.Size-offset); length > 0 {
			count, err := part.Content.ReadAt(buffer[total:][:length], offset)
			if total += count; int64(count) < length {
				return total, err
			}
		}
		offset = max(0, offset-part.Size)
	}
	if total < len(buffer) {
		return total, io.EOF
	}
	return total, nil
}

// combineCRCs returns the CRC of a concatenation: first times x^(8*secondSize), plus second.
func combineCRCs(first, second uint64, secondSize int64) uint64 {
	// In a CRC's reflected order, bit 63 is x^0, and so bit 55 is x^8.
	for power := uint64(1) << 55; secondSize > 0; secondSize, power = secondSize/2, multiplyPolynomials(power, power) {
		if secondSize%2 == 1 {
			first = multiplyPolynomials(first, power)
		}
	}
	return first ^ second
}

func multiplyPolynomials(left, right uint64) (product uint64) {
	for ; left != 0; left, right = left<<1, right>>1^right&1*crc64nvme.NVME {
		product ^= left >> 63 * right
	}
	return product
}
