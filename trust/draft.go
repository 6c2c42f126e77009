package trust

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"iter"
	"slices"

	"meridian.example/cadastre/checkpoint"
)

// These start the lines that carry a record's unsigned proofs. To every other
// reader of a record, the lines are comments.
const (
	proofMark    = "#proof "
	branchMark   = "#branch "
	cosignedMark = "#cosigned "
	vouchesMark  = "#vouches "
	briefingMark = "#brief "
)

// MarshalDraft returns the file that trustees pass around: s, and after it any
// proofs that they check before they sign.
func MarshalDraft(s Statement) []byte {
	file := s.Marshal()
	if f, ok := s.(*Fence); ok {
		return appendPieces(file, briefingMark, f.Briefing)
	}
	r, ok := s.(*Record)
	if !ok {
		return file
	}
	for _, p := range r.Proofs {
		file = append(appendPrefix(append(file, proofMark...), p), '\n')
	}
	for _, b := range r.Branches {
		file = fmt.Appendf(file, "%s%d %s ", branchMark, b.Size, b.Root)
		file = append(appendPrefix(file, b.AtHead), " / "...)
		file = append(appendPrefix(file, b.Next), '\n')
	}
	if r.Cosigned != nil {
		file = appendPieces(file, cosignedMark, r.Cosigned.Bytes())
	}
	file = appendPieces(file, vouchesMark, MarshalVouches(r.Vouches))
	return appendPieces(file, briefingMark, r.Briefing)
}

func appendPrefix(file []byte, p Prefix) []byte {
	file = fmt.Appendf(file, "%d %s", p.Size, p.Root)
	for _, h := range p.Proof {
		file = fmt.Appendf(file, " %s", h)
	}
	return file
}

// readComments sets what MarshalDraft wrote after r. A garbled line is only a
// comment, so whoever checks the head then misses that proof.
func (r *Record) readComments(file []byte) {
	for text := range marked(file, proofMark) {
		l := &line{rest: string(text)}
		p := readPrefix(l)
		if l.err == nil {
			r.Proofs = append(r.Proofs, p)
		}
	}
	for text := range marked(file, branchMark) {
		before, after, _ := bytes.Cut(text, []byte(" / "))
		first, second := &line{rest: string(before)}, &line{rest: string(after)}
		b := Branch{Tree: first.tree(), AtHead: readPrefix(first), Next: readPrefix(second)}
		if first.err == nil && second.err == nil {
			r.Branches = append(r.Branches, b)
		}
	}
	note, err := checkpoint.Parse(readPieces(file, cosignedMark))
	if err == nil {
		r.Cosigned = note
	}
	if vouches, _ := ParseVouches(readPieces(file, vouchesMark)); len(vouches) > 0 {
		r.Vouches = vouches
	}
	r.Briefing = readPieces(file, briefingMark)
}

func readPrefix(l *line) Prefix {
	p := Prefix{Tree: l.tree()}
	for l.rest != "" && l.err == nil {
		p.Proof = append(p.Proof, l.root())
	}
	return p
}

// marked yields the rest of each line that starts with mark.
func marked(file []byte, mark string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for text := range bytes.Lines(file) {
			rest, ok := bytes.CutPrefix(bytes.TrimSpace(text), []byte(mark))
			if ok && !yield(rest) {
				return
			}
		}
	}
}

// pieceSize is the bytes on one line, which keeps it short enough for mail.
const pieceSize = 720

func appendPieces(file []byte, mark string, data []byte) []byte {
	for piece := range slices.Chunk(data, pieceSize) {
		file = fmt.Appendf(file, "%s%s\n", mark, base64.StdEncoding.EncodeToString(piece))
	}
	return file
}

// readPieces joins the pieces. A garbled one shows when the whole is checked.
func readPieces(file []byte, mark string) (data []byte) {
	for piece := range marked(file, mark) {
		data, _ = base64.StdEncoding.AppendDecode(data, piece)
	}
	return data
}
