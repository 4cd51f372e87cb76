# A signature rule for one tag was ignored (admin-1)

**Found by.** A model tester of the operator's tools.

**How it showed.** `policy.json` required a signature in the scope `HOST/app:prod`. skopeo refused the unsigned image, but a task ran in it.

**Cause.** Peers pull by digest, which no tag's scope matches. [The earlier mend](signature-of-another-tag.md) rewrote the rules, but not their scopes.

**Fix.** For that pull, the tag's rules take the place of the repository's. A rule for the digest still comes first.

**Test.** `SignaturePolicyTest.theRulesOfATagOutrankThoseOfItsRepository` failed without it.
