# The lanes of scrypt run side by side

**The problem.** Every command spent 0.3 s on its password. That was nearly all of `ls`, `du` and `find`, a third of a restore of 2 GiB, and 7% of a backup of 8 GiB.
The cost is n = 32,768, r = 8 and p = 3. The three lanes do not depend on each other, but OpenSSL takes them in turn.

| Option | Verdict |
|---|---|
| A lower cost | An attacker gains as much |
| Keep the master key between commands | A new place for a secret to leak from |
| Huge pages alone | 82% of the time is arithmetic |
| Call OpenSSL once for each lane | It cannot: it exposes only the whole function, and the lanes are cut from one PBKDF2 |
| **Our own middle part, with a thread for each lane** | About 100 lines. PBKDF2 at both ends stays OpenSSL's. |

The key is the same, so no repository changes, and an attacker's work does not either. A test compares it with OpenSSL's for five costs, and the fixtures of all releases open with it.

**What it gains.** On 32 idle cores `ls` of a small snapshot takes 0.09 s, where it took 0.30. Threads, vectors and huge pages were not timed apart.

**What it costs.** For that moment a command holds 96 MiB, and not 32. With one core, or if a thread or its memory is refused, the lanes take turns.
OpenSSL used to refuse scrypt in FIPS mode. Sheaf now asks for the mode itself, and refuses as before.
