package logstore

// Unsynced reports whether a loss of power could take entries away.
func (l *Log) Unsynced() bool {
	l.write.Lock()
	defer l.write.Unlock()
	l.mu.RLock()
	defer l.mu.RUnlock()
	n := len(l.tails)
	return n > 0 && !l.tails[n-1].full() && l.tails[n-1].unsynced
}
