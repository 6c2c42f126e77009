# Twelve slow witnesses and many lapsed sales slow a fenced recovery

**Found by** a model acting as tester of the further fixes to rulings and dates.

**How it showed.** With 12 honest witnesses 3 s away and 30 lapsed sales, each under its own checkpoint, `recover` took 93 s. 0.6.0 took 4.5.

**Cause.** Twelve are enough to show that a sale was in time, so each sale waits for them. Not to wait [accused honest sales](spent-patience-calls-honest-sales-lapsed.md).

**Kept, as the cost of that fix.** The verdicts are right, and all such waits end after five minutes, well within the hour. To date several sales at once would shorten it. That was not tried.
