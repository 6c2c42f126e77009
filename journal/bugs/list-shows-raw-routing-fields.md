# WHOIS `-M` and `-m` printed the raw routing fields of a split record

**Found by** a model that ran the commands. Release 0.9.0 has it.

**How it showed.** A piece of a holding's record had `route-as1:`, in force or not. A described piece was left out if the piece at the range's end had only routes.

**Cause.** Routing fields were taken out of the piece that a lookup found, and its siblings were read afterwards.

**Fix.** The siblings are read first. Only an answer that differs has wording 7, since a new version for all would stop every older `verify`.

**Test.** `TestAListShowsNoRoutingFieldOfASplitRecord` and `TestAnswersSavedInVersion6StillVerify`.
