# Editing a contact brought a removed key back

**Found by** a model tester, in Chromium on 0.17.0: row W3 of the page's faults.

**How it showed.** A key was removed in one tab. Changing its range in another made it a contact again.

**Cause.** To edit a contact is to add it again, and nothing said that the form was an edit.

**Fix.** The form hands over the roles and range that it showed, and these are checked at drafting, signing and sending.

**Test.** `TestAFormDoesNotBringARemovedContactBack`.
