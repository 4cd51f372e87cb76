# `--host {}` kept its braces (caller-20 of 0.9.0)

A model tester of clients found it. Such tasks waited for ever, and `--exclude-host {}` excluded nothing.

**Cause.** `Placeholder.fill` lacked the two fields.

**Fix.** It fills them.

**Test.** `PlaceholderTest.itStandsForAMachineToo`.
