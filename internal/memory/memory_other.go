//go:build !linux

package memory

func expect(uint64) {}

func expectFiles(int) {}
