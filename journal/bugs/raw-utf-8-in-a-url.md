# Unescaped UTF-8 in a URL named another job (callers-12)

**Found by** a model tester of the clients.

**How it showed.** With curl, `?job=données&state=failed` gave 200 and no tasks.

**Cause.** Netty reads the request's line as Latin-1.

**Fix.** `RequestRouter` reads it as UTF-8.

**Test.** `HttpApiTest.aUrlThatIsNotEscapedIsReadAsUtf8`.
