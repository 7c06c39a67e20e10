package formattest

import (
	"encoding/binary"
	"testing"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
)

// EditFooter returns a Parquet file after edit has changed its footer, and the bytes that precede that.
func EditFooter(t testing.TB, file string, edit func(data []byte, footer *format.FileMetaData)) string {
	const trailerSize = 8
	content, footerEnd := []byte(file), len(file)-trailerSize
	dataEnd := footerEnd - int(binary.LittleEndian.Uint32(content[footerEnd:]))
	var footer format.FileMetaData
	require.NoError(t, thrift.Unmarshal(&thrift.CompactProtocol{}, content[dataEnd:footerEnd], &footer))
	edit(content[:dataEnd], &footer)
	encoded, err := thrift.Marshal(&thrift.CompactProtocol{}, &footer)
	require.NoError(t, err)
	return string(content[:dataEnd]) + string(binary.LittleEndian.AppendUint32(encoded, uint32(len(encoded)))) + "PAR1"
}
