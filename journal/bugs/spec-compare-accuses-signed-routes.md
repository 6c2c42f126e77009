# `route compare` accused a ROA that several signed routes allow together

**Found by** a model acting as tester of the standards and formats.

**How it showed.** A /23 with maxLength 24 was called unsigned, though the /23 and both /24s were signed.

**Cause.** It asked whether one signed route implies the whole ROA. So did the warning of what a change ends.

**Fix.** Both call `Route.IsAllowed`, which goes on into the halves.

**Test.** `TestAPublishedRouteIsUnsignedOnlyIfItAllowsWhatNoSignedOneDoes` compares it with a list of every announcement.

**Cost.** None.
