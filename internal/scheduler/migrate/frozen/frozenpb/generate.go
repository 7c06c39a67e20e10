// Package frozenpb holds the stored formats of command versions 1 to 3.
package frozenpb

//go:generate go tool -modfile=../../../../../tools/go.mod buf generate
