# Persian words were shown with U+FFFD for their joiner

**Found by** a model tester of release 0.17.0, as `outside-joiners-are-shown-as-damage`.

**How it showed.** `lookup` and the feed showed U+FFFD for U+200C, which Persian spelling needs.

**Cause.** Text for a terminal kept only graphic characters, and the joiners are format characters.

**Fix.** One joiner stays after a letter or mark of a script that uses them, or after an emoji. Every other character that is not drawn is spelt out, as `[U+202E]`, as on the page.

**Test.** `TestTextKeepsSpellingAndSpellsOutWhatIsNotDrawn` and `TestAPersianWordKeepsItsJoiner`.

**WHOIS** was fixed later, in wording 14, since a proof covers its text. No fix had caused that half. It keeps the same joiners, and still shows U+FFFD for the rest: `TestWhoisKeepsAJoinerOnlyWhereItIsSpelling`.
