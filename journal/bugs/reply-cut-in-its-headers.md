# A reply that was cut in its headers crashed the Java client (clients-8)

**Found by.** A model tester of the clients.

**How it showed.** A submission that was stored read as `invalid`, and other calls threw `NullPointerException`.

**Cause.** `HttpURLConnection` takes the end of the stream for the end of the headers, so the reply seemed whole and empty.

**Fix.** A reply without the body that it should have counts as no reply, and so does an error whose JSON breaks off. A 401 is exempt, as the JDK withholds its body.

**Test.** `ConnectionFaultsTest.aReplyThatIsCutAnywhereIsAskedForAgain`.
