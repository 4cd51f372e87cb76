# Each new token sent all tokens to every worker

**Found by.** A run with 10,000 hollow workers, which made a token for each of 1,000 teams.

**How it showed.** Tokens were made at five a second, and sound workers were suspected meanwhile.

**Cause.** A revision held the whole list of tokens, and every worker is sent each revision. So the bytes grew with the workers, and with the square of the tokens. We first suspected the spacing of views, which does not hold for tokens.

**Fix.** At level 8, a revision that only adds tokens names only those. A revocation still sends the list. It also asked every member for its confirmation in one step, and now asks 128 in a millisecond.

**What it cost.** A revision has one more component.

**Test.** `FleetViewStoriesTest.aNewTokenCostsAWorkerTheSameHoweverManyThereAre`. The run at full size was not repeated with tokens, so the new rate is not known.
