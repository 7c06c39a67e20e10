//go:build !linux

package testenv

func canHoldClusters(string) bool { return false }
