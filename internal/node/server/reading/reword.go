package reading

import "bytes"

// DisclaimDifference ends a verifier's reading. Whoever holds an answer can put it into an older wording, for
// what that leaves out or gets wrong. So it is vouched for only if its proofs give the same in the newest.
// said is what the answer says apart from its proof, and say writes that for another reading.
func (r *Reading) DisclaimDifference(said []byte, say func(*Reading) []byte) {
	if r.Version == newestVersion {
		return
	}
	newest := Begin(r.Head, nil, newestVersion, r.Request)
	defer newest.Free()
	newest.root, newest.proofs, newest.suggested, newest.isRewording = r.root, r.proofs, r.suggested, true
	if !bytes.Equal(say(newest), said) || newest.err != nil {
		r.Disclaim("that a server of this release would give the same answer, with nothing added")
	}
}
