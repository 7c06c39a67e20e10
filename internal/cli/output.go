package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fathom-archive/chunksched/internal/base/enumname"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// addJSONFlag adds --json to a command that prints data.
func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

// writeJSON prints one indented JSON value.
func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// writeTextOrJSON prints a result that has its own text form.
func writeTextOrJSON(output io.Writer, asJSON bool, result interface{ WriteText(io.Writer) error }) error {
	if asJSON {
		return writeJSON(output, result)
	}
	return result.WriteText(output)
}

// convertMessage returns the JSON form of a message for scripts. Unlike protojson,
// it has 64-bit integers as numbers (IDs are below 2^53) and short enum names, and
// the fields of a singular submessage appear among those of its parent.
func convertMessage(message proto.Message) map[string]any {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	object := make(map[string]any, fields.Len())
	for index := range fields.Len() {
		field := fields.Get(index)
		value := reflected.Get(field)
		switch {
		case field.IsList():
			items := make([]any, value.List().Len())
			for itemIndex := range items {
				items[itemIndex] = convertValue(field, value.List().Get(itemIndex))
			}
			object[string(field.Name())] = items
		case field.HasOptionalKeyword() && !reflected.Has(field) && field.Name() != "download_rate":
			// Its default need not be false or zero.
		case isNestedMessage(field.Message()):
			if reflected.Has(field) {
				object[string(field.Name())] = convertValue(field, value)
			}
		case field.Kind() == protoreflect.MessageKind:
			maps.Copy(object, convertMessage(value.Message().Interface()))
		default:
			object[string(field.Name())] = convertValue(field, value)
		}
	}
	return object
}

// isNestedMessage holds for the submessages that have a field with the name of one of their parent's, or are mostly absent.
func isNestedMessage(descriptor protoreflect.MessageDescriptor) bool {
	return slices.ContainsFunc([]proto.Message{(*pb.Patch)(nil), (*pb.ArchiveStatus)(nil), (*pb.PartsStatus)(nil), (*pb.WorkerRoute)(nil),
		(*pb.WriterStop)(nil)}, func(message proto.Message) bool {
		return message.ProtoReflect().Descriptor() == descriptor
	})
}

// convertMessages returns a non-nil list, so that none prints as [].
func convertMessages[Message proto.Message](messages []Message) []map[string]any {
	objects := make([]map[string]any, len(messages))
	for index, message := range messages {
		objects[index] = convertMessage(message)
	}
	return objects
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return convertMessage(value.Message().Interface())
	case protoreflect.EnumKind:
		return formatEnumNumber(field.Enum(), value.Enum())
	default:
		return value.Interface()
	}
}

// formatEnumNumber names the zero values that are choices of a flag as that flag does.
func formatEnumNumber(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	switch {
	case number == 0 && enum == pb.ChangePriority(0).Descriptor():
		return "normal"
	case number == 0 && enum == pb.ChunkFormat(0).Descriptor():
		return "auto"
	}
	return enumname.FormatNumber(enum, number)
}

// table prints aligned columns. Nothing is written before flush.
type table struct{ writer *tabwriter.Writer }

func newTable(output io.Writer) table { return table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

// addLine adds a line without columns.
func (t table) addLine(format string, arguments ...any) { t.addRow(fmt.Sprintf(format, arguments...)) }

// addField adds a row of a name and a formatted value.
func (t table) addField(name, format string, arguments ...any) {
	t.addRow(name, fmt.Sprintf(format, arguments...))
}

func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = replaceControlCharacters(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

func (t table) flush() error { return t.writer.Flush() }

// replaceControlCharacters keeps text that a volunteer's worker supplied from
// acting on the terminal or breaking a table.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

// formatCount returns a number with a regular English noun, such as "2 chunks".
func formatCount(count int, noun string) string { return english.Plural(count, noun, "") }

var shellSafePattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// quoteForShell makes text one word of a command that the user may paste.
func quoteForShell(text string) string {
	if shellSafePattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
