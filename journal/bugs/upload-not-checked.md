# An upload over HTTPS was not checked (contracts-4)

**Found by.** A model tester of what allot assumes of S3.

**How it showed.** One bit flipped behind the gateway. The task succeeded, and its file could not be read.

**Cause.** Over HTTPS the library signs no body, and its own sums were turned off.

**Fix.** Every PUT has `Content-MD5`, which all such services know.

**Cost.** Each byte is hashed once more.

**Test.** `S3StoreTest.anUploadCarriesASumOfItsBody`.
