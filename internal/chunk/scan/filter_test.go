package scan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseConditions(t *testing.T) {
	for text, expected := range map[string]Condition{
		"a:1":                      {Path: []string{"a"}, Values: []string{"1"}},
		"a.b:12:30:00,x y,null":    {Path: []string{"a", "b"}, Values: []string{"12:30:00", "x y"}, MatchesNull: true},
		`"a.b:".c:"null","",",\""`: {Path: []string{"a.b:", "c"}, Values: []string{"null", "", `,"`}},
	} {
		conditions, err := ParseConditions([]string{text})
		require.NoError(t, err, text)
		assert.Equal(t, []Condition{expected}, conditions)
	}
	for _, text := range []string{"", "a", "a=1", "a:", ":1", "a:1,", "a:1, 2", "a..b:1", `a:"1`, `a:"1"2`, `"a"b:1`, "a:\xff"} {
		_, err := ParseConditions([]string{text})
		assert.ErrorIs(t, err, ErrSyntax, text)
	}
	_, err := ParseConditions(slices.Repeat([]string{"a:1"}, MaxConditionCount+1))
	assert.ErrorIs(t, err, ErrSyntax)
}

func TestParseFields(t *testing.T) {
	fields, err := ParseFields(`b,a.c,"d,e"`)
	require.NoError(t, err)
	assert.Equal(t, []string{"b", "a.c", "d,e"}, fields)
	for _, text := range []string{"", "a,", "a, b", `a,b,"a"`} {
		_, err := ParseFields(text)
		assert.ErrorIs(t, err, ErrSyntax, text)
	}
}
