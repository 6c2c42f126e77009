//go:build unix

package server

import "syscall"

// spareDescriptors keeps a quarter of the process's file descriptors from
// clients, for the log and the links to other nodes.
func spareDescriptors() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 768
	}
	return int(min(limit.Cur, 1<<30) * 3 / 4)
}
