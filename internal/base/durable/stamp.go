package durable

import (
	"fmt"
	"hash/crc32"
)

// Stamp returns a file's first line: its kind and version, then their CRC-32
// in hexadecimal, which tells another version from a flipped bit.
func Stamp(kind string) string {
	return fmt.Sprintf("%s %08x\n", kind, crc32.ChecksumIEEE([]byte(kind)))
}

// OtherStamp reports whether file starts with an undamaged stamp that is not
// want. A damaged stamp is no reason to refuse the rest of a file.
func OtherStamp(file []byte, want string) bool {
	if len(file) < len(want) {
		return false
	}
	got := string(file[:len(want)])
	return got != want && got == Stamp(got[:len(want)-len(" 00000000\n")])
}
