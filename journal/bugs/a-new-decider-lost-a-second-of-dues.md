# A new decider lost a second of a lane's dues

- **Found by** the whole CI, before any release had it. `SumsStoriesTest.aNewOwnerLosesNoDues` showed a lane due 97.5% of what it had received, after three takeovers. Bisection led to "Count dues once, end streams with their key, and test more open bugs".
- **Cause.** A decider sends a lane's dues once a second, so up to a second's worth dies with it. Its successor used to find that as a leap of the lane's lag. Since that commit a leap counted only within 5 s of a run's end, and none of this lane's runs had ended.
- **Fix.** Leaps also count in a decider's first 5 s. Only usage reports change.
- **Not taken.** A new owner could add a second to the dues that it carries on. That would count it twice whenever the decider has survived.
