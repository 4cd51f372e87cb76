# Errors that would stop every peer

**Problem.** A broken invariant stops a peer, which is safe while peers fail apart. But some inputs reach them all, one after another or at once. A review suspected this of gossip, and we looked for the others by reading every way into the protocol's loop. No real trigger was found; the stories plant theirs.

| input | how it spread | now |
| --- | --- | --- |
| A client's request, or a shard's answer to it | The client tries the next peer. | The gateway is replaced, and its open calls are told to try again. |
| A call from another peer | It follows its shard to the next owner. | The call is dropped. |
| A proposed change of the view | Its sender asks the next voter. If it is chosen, every peer fails on it at every start. | The proposer works out the next view first, and drops the changes that fail. |
| A frame that cannot be read | It did not: only its link closes. | |

For the gateway we considered catching the error and going on. That leaves its windows and gates counting calls that will never end, so a request that keeps coming would choke it. All that it holds is calls in progress, so replacing it is simple and complete. The price is that other clients of that peer must try again too.

**Not covered.** An error in applying a view to the replicas, or in membership's own handling of a message, still stops the peer. Those parts hold votes and copies, and going on with them half changed could break a promise.
