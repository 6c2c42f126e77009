package replica

// A relay is an event that happens once, and that a whole round's writers wait for.
// Closing a channel would wake them all together, and Go reads no socket while it
// has goroutines to run, so lookups would stop. Here each wakes the next: whoever
// receives from a relay must pass it on.
type relay chan struct{}

func newRelay() relay { return make(relay, 1) }

// pass starts the relay, or hands it on. It stays there for those who come late.
func (r relay) pass() { r <- struct{}{} }
