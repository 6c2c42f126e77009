# A file with only "keep" replaced the tried ruling, and the theft was certified

**Found by** a model acting as tester (`suspect-keep-only-file-drops-the-thefts`).

**How it showed.** `recover` asked for a decision on an irregular change. The operator answered in a file of its own, and `recover` exited 0 without the theft. So did a file with only `"void"` or `"void_irregular"`, or with another theft.

**Cause.** Any file that ruled on some change replaced the note of the tried ruling, whether `recover` or `audit` was given it.

**Fix.** The note [keeps each decision until it is taken back](../rulings-as-decided.md), by an edit of its own file or by `{}`. `recover` names what its file lacks. `audit` now takes `{}` too, since `recover` with `{}` and the trustees' keys would finish with no ruling at all.

**Later.** Both ways of taking back [proved to be guesses](../rulings-as-decided.md#the-first-fix-guessed), and `--take-back` replaced them.

**Test.** `TestAnAnswerThatIsWrittenBesideTheRulingOrOverItDropsNoTheft`.

**Cost.** Whoever tries rival rulings in separate files of one directory must withdraw them before recovering under one. Six older tests did so, and now edit one file or withdraw the other.
