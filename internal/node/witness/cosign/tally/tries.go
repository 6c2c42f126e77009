package tally

// tries has the cosigners that have been tried, by name.
type tries struct {
	// first has those whose try at step 1 is over: a witness's vote, or the feeding of a mirror.
	first map[string]bool
	// last has those whose try at a cosignature is over.
	last        map[string]bool
	lastMirrors int
}

func newTries() tries { return tries{first: map[string]bool{}, last: map[string]bool{}} }

// Paused notes that a cosigner has had its try at step 1, and waits for the others.
func (t *Tally) Paused(cosigner string) { t.tries.first[cosigner] = true }

// Tried notes that a cosigner has been asked for its cosignature, with or without success.
func (t *Tally) Tried(cosigner string, mirror bool) {
	if mirror && !t.tries.last[cosigner] {
		t.tries.lastMirrors++
	}
	t.tries.first[cosigner], t.tries.last[cosigner] = true, true
}

func (t *Tally) allTried() bool {
	all := t.plan.Witnesses.Members + t.plan.Mirrors.Members
	stuck := !t.Reached(Escrowed) && (!t.Reached(Voted) || t.tries.lastMirrors == t.plan.Mirrors.Members)
	return len(t.tries.last) == all || stuck && len(t.tries.first) == all
}
