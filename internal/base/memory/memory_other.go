//go:build !linux

package memory

// allowed is a modest guess.
func allowed() uint64 { return 8 << 30 }

func confine() {}

func expect(uint64) {}

func expectFiles(int) {}
