package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// indexFlag implements pflag.Value for a repeatable TABLE:FIELD,... A field that follows a colon starts another table.
type indexFlag []*pb.TableIndexes

func addIndexFlag(command *cobra.Command, usage string) *indexFlag {
	indexes := new(indexFlag)
	command.Flags().Var(indexes, "index", usage)
	return indexes
}

func (f *indexFlag) Type() string { return "indexes" }

func (f *indexFlag) String() string {
	var texts []string
	for _, declared := range *f {
		texts = append(texts, declared.GetTable()+":"+strings.Join(declared.GetFields(), ","))
	}
	return strings.Join(texts, " ")
}

func (f *indexFlag) Set(text string) error {
	var declared *pb.TableIndexes
	for hasItem := true; hasItem; {
		text = strings.TrimSpace(text)
		if length := strings.IndexAny(text, `:,"`); length >= 0 && text[length] == ':' {
			table := strings.TrimSpace(text[:length])
			if declared, text = indexscan.FindIndexes(*f, table), strings.TrimSpace(text[length+1:]); declared == nil {
				declared = &pb.TableIndexes{Table: table}
				*f = append(*f, declared)
			}
			if text == "" {
				return nil
			}
		}
		if declared == nil {
			return fmt.Errorf("%.80q names no table: expected TABLE:FIELD[,FIELD...]", text)
		}
		var field string
		field, text, hasItem = cutUnquoted(text, ',')
		declared.Fields = append(declared.Fields, strings.TrimSpace(field))
		if _, err := indexscan.ParseFields(declared); err != nil {
			return err
		}
	}
	return nil
}

// cutUnquoted is strings.Cut at a separator outside JSON strings.
func cutUnquoted(text string, separator byte) (before, after string, isFound bool) {
	for offset, isQuoted := 0, false; offset < len(text); offset++ {
		switch {
		case text[offset] == '\\' && isQuoted:
			offset++
		case text[offset] == '"':
			isQuoted = !isQuoted
		case text[offset] == separator && !isQuoted:
			return text[:offset], text[offset+1:], true
		}
	}
	return text, "", false
}
