# A script with mixed line ends kept its carriage returns (connect-9)

**Found by.** A model tester of the clients and connectors.

**How it showed.** A Windows script with a Unix first line made a file named `result.txt` and a CR.

**Cause.** Only the first line's end was looked at.

**Fix.** `--script` removes the CR of every CRLF. A script that is sent over HTTP is still judged by its first line.

**Test.** `JobEndingsTest.aScriptLosesItsCarriageReturnsThoughItsFirstLineHasNone`.
