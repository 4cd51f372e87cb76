# A gateway's answers were taken for the store's (contracts-14, contracts-15, contracts-16, files-7)

**Found by.** Model testers of S3 and of files.

**How it showed.** Web pages with status 200 made peers delete sound pieces. A gateway's own 404 failed tasks after their work. Chunked answers kept the store away. A connection that broke now and then kept a large input from ever arriving.

**Cause.** Two wrong reads counted as damage, and led to a delete. Any 404 to a HEAD counted as absence. A body was read outside the library's retries, by its stated length, and a failed fetch threw away all that it had.

**Fix.** A read never deletes. Three equal wrong reads leave a note, which has the next sender's peer check that piece. `S3Answers` refuses a page that has neither a tag nor our type, a 404 is confirmed by a GET, and a listing must say whether it has ended. The body is read within the call, and the cache keeps each piece as it comes.

**Cost.** A new piece takes one more call, and a set one more listing.

**Test.** `S3StoreTest` and `FileStoreTest.wrongAnswersDeleteNothing`.
