package cli

import (
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var leadingZerosPattern = regexp.MustCompile(`^([+-]?)0+(\d)`)

// decimalValue keeps an integer of pflag from reading 010 as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(text, "$1$2"))
}

// listValue records an empty value for checkEmptyFlags, because a list of pflag drops it.
type listValue struct {
	pflag.Value
	pflag.SliceValue
	hasEmptyValue bool
}

func (v *listValue) Set(text string) error {
	v.hasEmptyValue = v.hasEmptyValue || text == ""
	return v.Value.Set(text)
}

// wrapFlagValues applies decimalValue and listValue to command and its descendants.
func wrapFlagValues(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			flag.Value = &listValue{Value: flag.Value, SliceValue: list}
			if len(list.GetSlice()) == 0 {
				flag.DefValue = "" // The help omits the default [] only for pflag's own types.
			}
		} else if slices.Contains([]string{"int", "int32", "int64", "uint", "uint32", "uint64"}, flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		wrapFlagValues(child)
	}
}
