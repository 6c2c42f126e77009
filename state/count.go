package state

import "meridian.example/cadastre/number"

// HoldingsExceed reports whether more than most holdings overlap r. It reads no more than that.
func (v *view) HoldingsExceed(r number.Range, most int) bool {
	w := v.walker()
	defer w.free()
	w.holdings(r, func(item) bool {
		most--
		return most >= 0
	})
	return most < 0
}
