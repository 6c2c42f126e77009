# `verify` passed a WHOIS answer whose lines a terminal hid

**Found by** a model tester of release 0.17.0, as `clients-verify-passes-a-whois-answer-with-blanked-lines`.

**How it showed.** A carriage return and blanks after a line hid a route and a court order, and `verify` called the answer whole.

**Cause.** Any mix of blanks and carriage returns was trimmed from a line's end.

**Fix.** A carriage return between a line's text and its end is refused, in WHOIS and in RDAP, where JSON allows it between tokens.

**Test.** `TestAlteredAnswerIsRefused` and `TestAlteredResponseIsRefused`.
