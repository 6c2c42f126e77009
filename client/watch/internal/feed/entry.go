package feed

import (
	"iter"
	"slices"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Signatures are checked in batches of leastBatch to mostBatch entries, which takes a fraction of the time. They are most of what a long list costs.
const leastBatch, mostBatch = 256, 4096

// An Entry is one of the log's, proven.
type Entry struct {
	Index uint64
	Bytes []byte
	// carried says that it is a change from a base's carry, which has its signers in place of the signatures.
	carried bool
	signers []sig.PublicKey
}

// Read parses the entry.
func (e Entry) Read() *filter.Entry {
	read := filter.Read(e.Index, e.Bytes)
	if e.carried {
		read.Signers = func() []sig.PublicKey { return e.signers }
	}
	return read
}

// ReadAll is Read for entries whose signers will nearly all be wanted.
func ReadAll(entries []Entry) iter.Seq[*filter.Entry] {
	return func(yield func(*filter.Entry) bool) {
		var verifier *batch.Verifier
		if len(entries) >= leastBatch {
			verifier = batch.New()
		}
		for some := range slices.Chunk(entries, mostBatch) {
			read := make([]*filter.Entry, len(some))
			var signed []*filter.Entry
			for i, e := range some {
				if read[i] = e.Read(); verifier != nil && !e.carried && read[i].Change != nil {
					signed = append(signed, read[i])
				}
			}
			if len(signed) > 0 {
				checkTogether(verifier, signed)
			}
			for _, e := range read {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// checkTogether settles the Signers of changes.
func checkTogether(verifier *batch.Verifier, changes []*filter.Entry) {
	for _, e := range changes {
		id := [32]byte(e.Change.ID())
		for i := range e.Change.Signatures {
			verifier.Add(&e.Change.Signatures[i].Key, &id, &e.Change.Signatures[i].Value)
		}
	}
	bad, n := verifier.Verify(), 0
	for _, e := range changes {
		var keys []sig.PublicKey
		for _, s := range e.Change.Signatures {
			if len(bad) > 0 && bad[0] == n {
				bad = bad[1:]
			} else {
				keys = rules.AddSigner(keys, s.Key)
			}
			n++
		}
		e.Signers = func() []sig.PublicKey { return keys }
	}
}
