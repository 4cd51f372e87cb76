# Warm calls in an image got the first task's mounts (senders-1, senders-3)

**Found by** a model tester of the clients.

**How it showed.** Two Executors used one image, with different folders at `/data`. Nearly all calls of the second read the first's folder, and wrote to it although they had asked for `:ro`. Warm calls also could not write in `/tmp`.

**Cause.** A task's mounts are made in its main process at its launch. A fork server is launched once, so its children inherited those mounts, among them a `/tmp` that the peer had since deleted. The manual said that such tasks start cold, but `CommandRun.kindOfServer` did not list images.

**Fix.** A task in an image gets no server. Adding the mounts to the server's kind would have mended only the first symptom.

**Test.** `ImageTest.noForkServerKeepsOneTasksMountsForTheNext`.

**Cost.** Each call in an image starts Python anew, as the manual says.
