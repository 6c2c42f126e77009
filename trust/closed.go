package trust

import "fmt"

// FenceOf returns the order in b that closed e, if its trustees signed it. It may
// stand by itself, or inside the next epoch's record.
func (b Bundle) FenceOf(e *Epoch) *Fence {
	order := b.Fence
	if len(b.Records) > 0 {
		order = b.Records[0].Fence
	}
	if order == nil || e.CheckFence(order) != nil {
		return nil
	}
	return order
}

// Warning tells the reader of an answer that f has closed its epoch. It is one line.
// Saved RDAP and WHOIS answers are checked by writing it again, so its words are fixed.
func (f *Fence) Warning() string {
	return fmt.Sprintf("The trustees have fenced epoch %d, giving the reason %.200q. Writes have stopped, and a recovery may undo what this answer shows.", f.Epoch, f.Reason)
}
