//go:build !race

package rawio

func annotateSend(uintptr, []byte) {}

func annotateReceive(uintptr, []byte) {}
