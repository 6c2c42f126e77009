package audit

import (
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/trust"
)

// NoteUntold sets UntoldFrom as the notices of the recovery that follows chain will have it.
// Its record needs only the epoch, the head and the answers.
func (f *Findings) NoteUntold(chain *trust.Chain, record *trust.Record) {
	if end, overtakes := notice.Overtakes(chain, record); overtakes {
		f.UntoldFrom = &end
	}
}
