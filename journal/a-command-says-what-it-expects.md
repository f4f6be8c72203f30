# An unencrypted repository opens only where it is expected

**Problem.** Whoever can write a store can replace an encrypted repository with an unencrypted one, for which no password is asked. The next backup then
hands over every file. 0.4.0 guessed whether secrecy was expected, in two ways: a plain repository held a key for the password that `init` had been given,
and each account noted in its cache where it had seen an encrypted one. An account with a new cache that typed its password at a prompt passed both guards,
as an expected failure in the tests showed. Containers and new nodes always have a new cache.

| Option | Result |
|---|---|
| Keep the note in the ledger | The ledger's location comes from the store, so the forger names another. |
| Refuse whenever a password is given | It misses the prompt, which never comes. |
| The command says what it expects | Chosen. It needs no state, and both guesses are deleted. |

**Cost.** Scripts that use an unencrypted repository need one more word.

**The word is a permission.** It does not refuse an encrypted repository, since one environment may serve both kinds, and nothing leaks that way.

**A trap.** Binding the variable to the option, as for the other variables, would let a `SHEAF_NO_ENCRYPTION=1` that is left in a shell turn
`sheaf --password-file F init` into a repository in the clear. So at `init` a password beats the variable, and only the option beats a password.

Jobs and walkers get their access from their parent, so they need nothing. The keys that older releases left in plain repositories are never opened.

**Tests:** `tests/system/repository/test_secrecy.py`.
