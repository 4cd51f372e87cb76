# The page's filter searched only 1,000 jobs (Q78 of 0.9.0, in part)

It was known from reading. The page said "No job matches" of a job that was there.

**Cause.** The filter looked only at what the page had read, and to read more it kept every job in the browser.

**Fix.** The page goes through the list a page at a call, and keeps only the matches, until it has enough of them. Until then it says that it still searches. A new filter ends the old search. A finished search is repeated after 4 s for each page that it read, so an open tab asks for no more than before.

**Not chosen.** A filter in the API would be a new feature, and the peers would read as many rows.

**Test.** "the filter finds a job behind thousands of newer ones" in `jobs.test.js`, in Chromium. It timed out on the code before.

**Cost.** A search of a million jobs makes 1,000 calls, and what it has found of the older jobs is as old as that search. It was not timed at that size.
