# A peer that was cut off took a replaced admin token for a drain or a recovery (Q28)

**Found by** reading. It was a known issue of 0.9.0.

**Cause.** A cut-off peer cannot hear that the admin token was replaced. It took the old one for the calls that mend an outage, and a forced recovery by a stolen token would make a second pool.

**Fix.** Those two calls take only the pool key there, which the manual's steps already gave. Reads stay, as monitoring would otherwise go blind just when it is needed.

**Test.** `HttpApiTest.aPeerThatIsCutOffTakesATokenOnlyToSayHowItIs`.

**Cost.** `allot drain` of a peer that is cut off needs `--key`.
