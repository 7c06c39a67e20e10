package calllimit

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// This file estimates the memory of a message without decoding it. Two encoded bytes
// can become a whole struct, so the encoded size alone is no bound.

const (
	// memoryPerByte covers the growing buffers, and the strings or the encoding made from them.
	memoryPerByte = 4
	// memoryPerStruct is the size of the largest element of a list, with its pointer.
	memoryPerStruct = 192
	// memoryPerScalar is the size of a string's header in a list.
	memoryPerScalar = 16
)

// estimateJSONElements also counts the punctuation inside strings, which only raises the estimate.
func estimateJSONElements(data []byte) int {
	return memoryPerStruct*bytes.Count(data, []byte("{")) + memoryPerScalar*bytes.Count(data, []byte(","))
}

// estimateBinaryElements returns the memory of the structs and list elements in data.
// No message of the schema contains itself, which bounds the recursion.
func estimateBinaryElements(data []byte, descriptor protoreflect.MessageDescriptor) (byteCount int, err error) {
	for len(data) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(data)
		if tagLength < 0 {
			return 0, protowire.ParseError(tagLength)
		}
		if wireType == protowire.StartGroupType {
			// Skipping nested groups takes a stack frame for each byte.
			return 0, errors.New("it contains a group")
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, data[tagLength:])
		if valueLength < 0 {
			return 0, protowire.ParseError(valueLength)
		}
		var contents []byte
		if wireType == protowire.BytesType {
			contents, _ = protowire.ConsumeBytes(data[tagLength:])
		}
		fieldBytes, err := estimateBinaryField(contents, descriptor.Fields().ByNumber(number))
		if err != nil {
			return 0, err
		}
		byteCount, data = byteCount+fieldBytes, data[tagLength+valueLength:]
	}
	return byteCount, nil
}

// estimateBinaryField takes the contents of a length-delimited value, or else nil.
func estimateBinaryField(contents []byte, field protoreflect.FieldDescriptor) (int, error) {
	switch {
	case field == nil:
		return 0, nil
	case field.Message() != nil:
		byteCount, err := estimateBinaryElements(contents, field.Message())
		return memoryPerStruct + byteCount, err
	case !field.IsList():
		return 0, nil
	case field.IsPacked():
		return memoryPerScalar * max(len(contents), 1), nil
	default:
		return memoryPerScalar, nil
	}
}
