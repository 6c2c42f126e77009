package printable

import "testing"

func TestTextKeepsSpellingAndSpellsOutWhatIsNotDrawn(t *testing.T) {
	for text, want := range map[string]string{
		"شبکه\u200cهای":      "شبکه\u200cهای",
		"ന്\u200d":           "ന്\u200d",
		"👩\u200d💻":           "👩\u200d💻",
		"ه\u200c\u200cه":     "ه\u200c[U+200C]ه",
		"AL\u200cPHA":        "AL[U+200C]PHA",
		"\u200dx":            "[U+200D]x",
		"a\u202eb\x1b[2J\nc": "a[U+202E]b[U+001B][2J[U+000A]c",
	} {
		if got := Text(text); got != want {
			t.Errorf("%+q is shown as %+q", text, got)
		}
	}
}
