package output

import (
	"io"

	"meridian.example/cadastre/internal/base/printable"
)

// Printable keeps other people's text from steering the terminal or starting a line.
func Printable(text string) string { return printable.Text(text) }

// PrintList prints a heading, and each line as an item under it.
func PrintList(w io.Writer, heading string, lines []string) { printable.List(w, heading, lines) }

// RoleInWords is a replica's role for people. The API's "follower" is Raft's word, and to them a follower is another kind of node.
func RoleInWords(role string) string {
	if role == "follower" {
		return "voter"
	}
	return role
}
