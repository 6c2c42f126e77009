//go:build !windows

package crash

// Apart runs main, and returns its exit status.
func Apart(main func() int) int { return main() }
