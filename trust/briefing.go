package trust

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
)

// briefingMark starts a comment line that carries a piece of a record's Briefing.
const briefingMark = "#brief "

// briefingPiece is the bytes on one line, which keeps it short enough for mail.
const briefingPiece = 720

func appendBriefing(file, briefing []byte) []byte {
	for piece := range slices.Chunk(briefing, briefingPiece) {
		file = fmt.Appendf(file, "%s%s\n", briefingMark, base64.StdEncoding.EncodeToString(piece))
	}
	return file
}

// readBriefing joins the pieces. A garbled one shows when the whole is checked.
func readBriefing(file []byte) (briefing []byte) {
	for text := range bytes.Lines(file) {
		if piece, ok := bytes.CutPrefix(bytes.TrimSpace(text), []byte(briefingMark)); ok {
			briefing, _ = base64.StdEncoding.AppendDecode(briefing, piece)
		}
	}
	return briefing
}
