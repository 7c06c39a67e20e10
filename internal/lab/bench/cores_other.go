//go:build !linux

package bench

func listCores() []int { return nil }
