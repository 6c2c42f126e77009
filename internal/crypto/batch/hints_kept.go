package batch

// HintsKept returns how many bytes of the batch's hints the verifier has not given
// up on. It drops the rest of them once a page of them has been no help.
func (v *Verifier) HintsKept() int { return len(v.hints) }
