# An image ran on the signature of another tag (contracts-6)

**Found by.** A model tester of what allot assumes of registries and layers.

**How it showed.** An image that was signed as `dev` was tagged `prod`. skopeo refused to copy `prod`, and a task ran in it.

**Cause.** Peers pull by digest, and for a digest the default rule takes the signature of any tag of the repository.

| Option | Outcome |
| --- | --- |
| Apply the policy when the tag is resolved | Not built. skopeo applies it only in a copy, and the accepting peer may have another policy than the worker. |
| Pull by tag, and by digest if the tag has moved | Not built. Whoever moved the tag could move it back once the job was accepted. |
| Pull by digest, under a policy that is bound to the tag | Built. |

**Fix.** `SignaturePolicy` copies the host's policy, and turns each rule that goes by the tag into an `exactReference`. That also lets `matchExact` pass a signed tag, which it never could. A name with no tag means `latest`, but once it has its digest it looks like a digest that the sender gave, so the launch now says which it was.

**Cost.** The cache's key has the tag, or `prod` would have got the copy that `dev` had pulled. So two tags of one digest are pulled twice.

**Test.** `SignaturePolicyTest` checks the rules. The pull under a real key needs a private `/etc/containers`, and only the tester's script runs it.
