package consensus

import (
	"fmt"
	"net/url"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Logs that have an entry of the same term at one index agree up to there, as every
// append in Raft assumes. So a copy of a log needs only what follows the last such entry.

// spans says, by term, which entries a log has. Its snapshot counts as one.
type spans map[uint64]span

type span struct{ first, last uint64 }

const (
	spanParameter = "has"
	spanFormat    = "%d.%d-%d" // term, first, last
)

func (w wholeLog) spans() spans {
	all := spans{}
	for _, p := range w.outline() {
		s, ok := all[p.Term]
		if !ok {
			s.first = p.Index
		}
		s.last = p.Index
		all[p.Term] = s
	}
	return all
}

func (all spans) query() url.Values {
	query := url.Values{}
	for term, s := range all {
		query.Add(spanParameter, fmt.Sprintf(spanFormat, term, s.first, s.last))
	}
	return query
}

func parseSpans(query url.Values) (spans, error) {
	all := spans{}
	for _, text := range query[spanParameter] {
		var term uint64
		var s span
		if _, err := fmt.Sscanf(text, spanFormat, &term, &s.first, &s.last); err != nil {
			return nil, fmt.Errorf("%q is not a term and its indexes: %w", text, err)
		}
		all[term] = s
	}
	return all, nil
}

// beyond returns what follows the last entry that another log has too, or else all of w.
// That entry's place is given as a snapshot without voters, which no real one is.
func (w wholeLog) beyond(theirs spans) wholeLog {
	for _, p := range slices.Backward(w.outline()) {
		if s, ok := theirs[p.Term]; ok && s.first <= p.Index && p.Index <= s.last {
			place := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &p.Index, Term: &p.Term}}
			return wholeLog{place, w.entries[p.Index-w.base():]}
		}
	}
	return w
}

// join returns the other log, given what its beyond made of w's spans.
func (w wholeLog) join(rest wholeLog) (wholeLog, error) {
	at := rest.snapshot.GetMetadata()
	if len(at.GetConfState().GetVoters()) > 0 {
		return rest, nil
	}
	if !w.outline().has(at.GetIndex(), at.GetTerm()) {
		return wholeLog{}, fmt.Errorf("it follows entry %d of term %d, which is not here", at.GetIndex(), at.GetTerm())
	}
	return wholeLog{w.snapshot, slices.Concat(w.entries[:at.GetIndex()-w.base()], rest.entries)}, nil
}
