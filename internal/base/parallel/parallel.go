// Package parallel spreads a run of like things over the cores.
package parallel

import "sync"

// InParts cuts count things into parts, and does them all at once.
func InParts(count, parts int, do func(part, from, to int)) {
	var wait sync.WaitGroup
	for n := range parts {
		wait.Go(func() { do(n, n*count/parts, (n+1)*count/parts) })
	}
	wait.Wait()
}
