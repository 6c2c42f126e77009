# A ruling that named a key twice was refused for ever

- **Found by** a model tester, as rulings3-key-named-twice-is-refused-for-ever.
- **How it showed.** `recover` refused the only ruling for losing its own theft, whatever was taken back.
- **Cause.** Each old theft was compared with the first item on its key.
- **Did a fix cause it?** Yes: 0.18.0 certified it.
- **Fix.** It is compared with every item on its key. See [the design](../rulings-as-decided.md).
- **Test.** incident/audit `TestARulingThatNamesAKeyTwiceLosesNothingOfItself`.
