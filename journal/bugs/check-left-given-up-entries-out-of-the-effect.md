# A trustee's check left given-up entries out of the effect

**Found by** a model that took a recovery with lost entries through `trustee attend`. The second screen said that those entries were no longer undone.

**How it showed.** For a record that gives entries up, `trustee check` had no `gives_up` in its `effect`, and could say "Nothing is undone". The record's own `GIVES UP` lines were shown further down.

**Cause.** The effect went by the entries that the audit misses. An audit under a record does not miss those that the record gives up.

**Fix.** The effect of a record also goes by the record.

**Test.** `TestARecordThatGivesUpTheEntriesThatWereShownHasNotChanged`, in `internal/e2e/board`.
