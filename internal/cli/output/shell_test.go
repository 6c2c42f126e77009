package output

import "testing"

func TestAPrintedWordStaysOneInPowerShell(t *testing.T) {
	for text, want := range map[string]string{
		`--dir`:                `--dir`,
		`C:\Users\me\mine.key`: `C:\Users\me\mine.key`,
		`C:\Zoë's work`:        `"C:\Zoë's work"`,
		`a,b`:                  `"a,b"`,
		`@list`:                `"@list"`,
		`a;b&c`:                `"a;b&c"`,
		``:                     `""`,
		`$(calc)`:              `'$(calc)'`,
		`%PATH% isn't’ here`:   `'%PATH% isn''t’’ here'`,
		`”; calc; “`:           `'”; calc; “'`,
		`my work\`:             `'my work\'`,
	} {
		if got := quoteForWindows(text); got != want {
			t.Errorf("%s is printed as %s, want %s", text, got, want)
		}
	}
}
