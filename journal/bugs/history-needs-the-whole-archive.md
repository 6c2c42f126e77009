# A node that lacks the log, and has nobody to search for it, refuses `history` (an accepted limit)

**Found by** the models that built the seed. [History on a new replica](../history-from-mirrors.md) has the options, and the one that was built.

**How it shows.** The whole request is refused, with its cause, until the log is fetched. No history is cut short or wrong.

**Test.** `TestAHistoryIsRefusedAndNotCutShortWhileBlocksAreUnfetched`.

## Why no fix exists

This is for a replica that reaches fewer than two mirrors, with the seed as it is. It has only the hash of a block that it has not fetched. In one log that block holds a change to the numbers asked for, and in another it does not. The two need different histories, and a hash does not say which log this is. One mirror's word does not either, since one may lie. Only a seed that carried an index of the whole log would, which every recovery would have to build while writes are stopped.

## Untried

A follower that began with `--start-from` could ask the mirrors, if they searched for a caller with no key. They do not, since a search takes a core for most of a second, and writes need the mirrors. Nobody has tried to open that call safely.
