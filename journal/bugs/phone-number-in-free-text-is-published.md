# A phone number in `descr` was published for good, with no consent

**Found by** a model acting as a member with a spreadsheet of customers.

**Cause.** Free text was examined only for e-mail addresses.

**Fix.** The one check that `import`, `reconcile`, `record sync` and the single commands share also looks for the usual forms of a phone number. Such a field then needs `--publish`.

**Left.** Bare digits with no prefix or label pass, since most of those are tickets, dates or AS numbers. So do names and street addresses.

**Tests.** `TestAPhoneNumberInFreeTextNeedsConsent`, `TestOtherNumbersInFreeTextNeedNoConsent`.
