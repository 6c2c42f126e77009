// Package board runs recoveries and upkeeps through the mirrors' mailbox, on the real programs.
// Each party works in a directory of its own, and no file passes between them.
package board
