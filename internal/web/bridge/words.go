package bridge

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// rewordings are pairs: a command line's advice, and what a person at the page can do instead. The leader and
// stored notices use the former, in every release. Advice stays as it is where only a command can follow it.
var rewordings = []string{
	// The leader's refusals.
	"submit this change again when cadastre status no longer says so", "submit this change again when About no longer shows that",
	"draft it again without --last-resort=false", "draft it again, and let the trustees be its last resort",
	": give another --key, or pass a draft on with --out", ": pass the draft on, for another key to sign",
	"use `cadastre contact add --replace`", "add the contact again, with all that it may do",
	"claim it with `cadastre holder claim`", "claim it under My holder",
	"must finish with `cadastre holder claim`", "must finish its claim",
	": see cadastre history, and sign", ": see its history, and sign",
	// Verified files.
	"give that recovery's --certificate", "give that recovery's certificate too",
	"`cadastre history` shows whether", "its history shows whether",
	"Unless cadastre lookup now shows a new one", "Unless My holder now shows a new one",
	"Find it with cadastre history ", "Find it in the history of ",
	"Take any that it should not have with cadastre contact revoke.", "Take away any that it should not have, under My holder.",
	"If you made it, and no later change of yours has ended it: cadastre change again NOTICE", "If you made it, and no later change of yours has ended it, make it again. It was entry",
	"The trustees signed them, and cadastre verify --log checks a certificate's.", "The trustees signed them, and anyone with a copy of the log can check them.",
	"To replay a copy of it, run cadastre verify with --log.", "Anyone with a copy of the log can check that.",
	"Read it with cadastre change show before you sign.", "Open it under Sign, and read it first.",
	"Compare your receipts with cadastre holdings.", "Compare your receipts with My holder.",
	"Compare yours with cadastre lookup.", "Compare yours with My holder.",
	"Compare it with cadastre watch --from 0.", "Compare it with Changes.",
	", or use cadastre history --all.", ", or the holder's history.",
	"Check each of yours with cadastre route as-set show.", "Look each of yours up.",
	// Lookups.
	"; correct it, or put holder: before a handle", ". There is no search by name. If it is an unusual handle, put holder: before it",
	// The client's memory.
	"; if it is damaged, remove it, and this client forgets what it has seen", "; clear this site's data, and this browser forgets what it has seen",
}

var rewording = strings.NewReplacer(rewordings...)

// goWords are what Go's own packages say, and the same for a member.
var goWords = []struct {
	pattern *regexp.Regexp
	plain   string
}{
	{regexp.MustCompile(`((Get|Post) "[^"]*": )?net/http: fetch\(\) failed[^\n]*`), "it could not be reached"},
	{regexp.MustCompile(`((Get|Post) "[^"]*": )?context deadline exceeded`), "the time ran out"},
	{regexp.MustCompile(`(netip\.)?Parse(Addr|Prefix)\("([^"\\]|\\.)*"\): `), ""},
}

var escaped = regexp.MustCompile(`\\u[0-9a-f]{4}`)

// Reword gives a message the page's advice. Never pass it what is signed, which must be shown as it is.
func Reword(message string) string {
	message = rewording.Replace(message)
	for _, g := range goWords {
		message = g.pattern.ReplaceAllString(message, g.plain)
	}
	return escaped.ReplaceAllStringFunc(message, func(escape string) string {
		// Letters of other scripts stay escaped, since they may look like these.
		if code, _ := strconv.ParseUint(escape[2:], 16, 16); unicode.Is(unicode.Latin, rune(code)) && code < 0x250 {
			return string(rune(code))
		}
		return escape
	})
}

// RewordEach is Reword for a list.
func RewordEach(messages []string) (reworded []string) {
	for _, message := range messages {
		reworded = append(reworded, Reword(message))
	}
	return reworded
}
