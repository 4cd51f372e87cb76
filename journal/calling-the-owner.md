# Fewer hops before the owner

**Problem.** A task goes from the client to any peer, and from there to its shard's owner. In a pool of more than 128 peers it also passes that peer's home. On busy machines each hop takes about 2.4 ms, half of what `GET /healthz` takes.

## Clients

| Option | Verdict |
| --- | --- |
| Redirect with 307 | Only reasoned. It costs a round trip, and breaks clients that do not follow redirects of a POST. |
| Clients fetch the shard table | Only reasoned. It needs a new call, and a rule for when to fetch it again. |
| A client keeps to one owner, and makes up keys for its shard | Only reasoned. It needs one connection, but does nothing for users' own keys. It would also fill one shard's part of `max_waiting`, and defeat the spreading of a busy lane. |
| **The reply names the owner of that key's place** (`130f5a27`) | It changes nothing about where tasks are stored. A wrong entry is corrected by the next reply, and an owner sends no header. |

A handshake costs two round trips and some CPU, which is more than the hop. So a client uses an owner only while a connection to it is open, and opens one in the background. That also makes an owner behind a firewall harmless.
The token goes only to a URL that the user gave, or to an HTTPS peer that the pool's own certificate vouches for. Behind an SSH tunnel, a loopback URL in a reply would otherwise name some other program on the user's machine.

Only single tasks are sent this way, as a job waits for all its owners anyway. `allot submit` uses the same client, but one call has no earlier reply to learn from. Keeping owners on disk would save 2 ms of its 220, so we did not.

On [80 machines](eighty-machines.md), the Python client's median acknowledgement took 12.0 ms and its wait 16.7, against 14.1 and 17.6 for a plain client in the same run. They used different lanes, and so different owners.

The price is that the hash of keys is now part of the interface, and is written in both clients. Stored keys had fixed it already.

## Plain HTTP clients

- **Past the home** (`e55c3c73`). A peer that is sent a second task for an owner within a minute dials that owner, and sends tasks directly once a message has got through. Answers still return through the home, as no start waits for them.
  An owner drops a submission that a later one has overtaken, so the peer changes over only when none is on its way through the home. `ShortcutStoriesTest` shows that the hop is gone. Its gain in time was not measured alone. `BusyLinks` has since opened direct links between busy workers and owners, and the two should become one mechanism.
- **One trip to the loop** (`cb7ce858`). A team's token was looked up on the protocol thread before the request was read, which made two more wake-ups. The HTTP thread now admits a token that the last view holds, and the loop checks it again with the call.
  Trusting the copy alone would have let a token work for a moment after its revocation was answered. **It made no difference that we could measure.** On 8 peers whose commands kept 32 cores busy, the median acknowledgement took 5.4, 7.7 and 6.6 ms before, and 5.6, 6.8 and 15.7 after; the host was short of CPU in the last run. It should go if separate machines show no gain either.

## A waking team's acceptance

In 0.4.0, 29,000 tasks were accepted at 1,500 a second on 4,000 crowded peers. We profiled the simulator with 2,000 peers and 14,400 waking tasks. Placing took 3.6 s of CPU for 31,400 tasks, and more than half of that was walking the ring.
With 1,000 peers, the first 8,000 placements took under three steps each. The last tasks of a lane that is due 90% of the pool were then sent and given back 30,000 times in 7 s, at some 700 steps each. So that cost comes at the end of a take-back, and does not explain a slow beginning. We changed nothing for it. On [4,000 peers](peak.md), a take-back of 27,600 slots has since taken 20 s, against a target of 10.

## The header

These details held when the manual was shortened for 0.9.0.

The reply to a single task may name its shard's owner, as in `Allot-Owner: 2/4 https://host7:7401`. To save a network hop, the clients then send host7 that lane's tasks whose key's hash is 2 modulo 4. The hash is the signed 32-bit MurmurHash3 of the key in UTF-16LE.
