# Outages failed tasks, and a damaged image passed for an outage (contracts-9, contracts-10, contracts-17, contracts-20)

**Found by.** A model tester of what allot assumes of registries and layers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A layer that was cut short was pulled 45 times. | The words of any tool were matched against those of an outage, and umoci says "unexpected EOF" too. | A failure is classed where it arises, and only a call to a registry can be an outage. Unpacking is outside the retries. |
| A 503 from a self-signed registry failed 100 of 100 tasks. | skopeo reports only its second try, over HTTP, which gets 400. | Any status at the ping is a gateway's, and counts as an outage. So does a login file that is half written. |
| One broken connection failed a long pull. | The ten minutes began before the first try. | They begin at the first failure. |
| Ctrl-C on a peer failed its pulling tasks for good. | The tools shared its process group, and a killed tool counted as a bad image. | They have a session of their own. A killed tool is the peer's fault, so the task moves. |
| A gateway's plain 404, after a good ping, failed a pull with no retry. This was a later tester's lead. | Only the ping's status was doubted. | A 404 for a manifest is an outage unless it has a registry's error code. For a blob skopeo hides that code, so the pull is tried five times, in about 8 s. |

**Cost.** An image that really lacks a blob fails 8 s later. A name whose host is a web server, and no registry, is now refused as `unavailable`, so a client tries it for a while before it shows the cause.

**Tests.** `RegistryTest` has one for each. All were seen to fail on the old code, except `aLongPullBearsAnOutage`, which needs the new code's clock.
