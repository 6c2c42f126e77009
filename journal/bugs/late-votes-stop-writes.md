# Votes that took over a second tripled a round, and stopped writes

**Found by** a model that checked the promises, while it looked for the cause of unknown outcomes on a starved machine.

**How it showed.** In an overload, every cosigner moved to 1 s away. Nothing was saved for 20 s, under three leaders, and 6,200 changes ended as unknown.

**Cause.** A push to a mirror waited 1 s for the votes, from its start. If they came later it failed, even if they were in when its upload ended, and it forgot where the mirror was.
The next push aligned the mirror and uploaded everything again. That took about nine round trips for three, so the leader's turn ran out.

**Fix.** The second counts from the end of the upload. A push that still lacks the votes remembers that, and the next sends only them.

**Test.** `TestLateVotesCostOneCall`, seen failing, and `TestRivalWithLateVotesReplacesALostRound`.
