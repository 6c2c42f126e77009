package segment

// validValues reports whether every value in a text column is one that entry.Fields
// allows, but for its length. The zeros between them cannot lie inside a character.
//
// It runs an automaton with no branch on the text. utf8.Valid takes three times as long
// on names with accents, and would leave the control characters to a second pass.
func validValues(text []byte) bool {
	state := uint64(between)
	for text = skipCommonText(text); len(text) >= 4; text = text[4:] {
		state = steps[text[0]] >> (state & stateMask)
		state = steps[text[1]] >> (state & stateMask)
		state = steps[text[2]] >> (state & stateMask)
		state = steps[text[3]] >> (state & stateMask)
	}
	for _, c := range text {
		state = steps[c] >> (state & stateMask)
	}
	return state&stateMask == between
}

// A state is the place of its six bits in a step.
const (
	refused = 6 * iota
	between
	owesOne
	owesTwo
	owesThree
	afterE0
	afterED
	afterF0
	afterF4

	stateMask = 63
)

// steps gives, for a byte, the state that follows each state. It is the syntax in
// section 4 of RFC 3629, less the control characters other than zero and the newline.
var steps = func() (table [256]uint64) {
	for _, rule := range []struct{ from, first, last, to uint64 }{
		{between, 0, 0, between},
		{between, '\n', '\n', between},
		{between, ' ', '~', between},
		{between, 0xc2, 0xdf, owesOne},
		{between, 0xe0, 0xe0, afterE0},
		{between, 0xe1, 0xec, owesTwo},
		{between, 0xed, 0xed, afterED},
		{between, 0xee, 0xef, owesTwo},
		{between, 0xf0, 0xf0, afterF0},
		{between, 0xf1, 0xf3, owesThree},
		{between, 0xf4, 0xf4, afterF4},
		{afterE0, 0xa0, 0xbf, owesOne},
		{afterED, 0x80, 0x9f, owesOne},
		{afterF0, 0x90, 0xbf, owesTwo},
		{afterF4, 0x80, 0x8f, owesTwo},
		{owesThree, 0x80, 0xbf, owesTwo},
		{owesTwo, 0x80, 0xbf, owesOne},
		{owesOne, 0x80, 0xbf, between},
	} {
		for c := rule.first; c <= rule.last; c++ {
			table[c] |= rule.to << rule.from
		}
	}
	return table
}()
