//go:build goexperiment.simd && amd64

package segment

import "simd/archsimd"

// skipCommonText returns what follows a start of text that is valid, and has only
// characters of one or two bytes.
func skipCommonText(text []byte) []byte {
	if !archsimd.X86.AVX2() {
		return text
	}
	// As signed numbers, 0x80 to 0xff are -128 to -1.
	all := archsimd.BroadcastInt8x32
	zero, newline, lastControl, del := all(0), all('\n'), all(' '-1), all(0x7f)
	pastTails, beforeLeads, pastLeads := all(0xc0-256), all(0xc1-256), all(0xe0-256)
	at, owed := 0, uint32(0)
	for ; at+32 <= len(text); at += 32 {
		v := archsimd.LoadUint8x32((*[32]byte)(text[at : at+32])).AsInt8x32()
		single := v.Greater(lastControl).And(del.Greater(v)).Or(v.Equal(zero)).Or(v.Equal(newline)).ToBits()
		tail := pastTails.Greater(v).ToBits()
		lead := v.Greater(beforeLeads).And(pastLeads.Greater(v)).ToBits()
		if ^(single|tail|lead) != 0 || tail != lead<<1|owed {
			break
		}
		owed = lead >> 31
	}
	archsimd.ClearAVXUpperBits()
	return text[at-int(owed):]
}
