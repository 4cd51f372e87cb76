# Behind a load balancer, `allot keys` passed for peers that it had not asked (keeper-4, recheck-votes-3)

**Found by.** A model tester of the operator's tools. 0.5.0 has it too.

**How it showed.** Every peer had `--http-name` of one load balancer, as the manual advised. `allot keys` said that all five had the new key, while two lacked it. The next step cut those two out of the pool. Prometheus got one target, and `drain` was refused for most peers.

**Cause.** A peer's first `--http-name` stands in its URL, so all had the same URL. `keys` did not check who answered.

**Fix.** Members that give the same HTTPS URL are listed by their advertised addresses, which their certificates hold. `keys` makes the same check of identity as `drain`. We did not stop putting the name in the URL, as peers behind NAT rely on that.

**Left.** If peers talk on one network and serve clients on another, nothing listens at those URLs (recheck-votes-3). The view does not hold the other address. `keys` and `drain` then fail with an error, and the manual gives the way out. A mend needs a second URL in each member, which we did not try. `HttpEndpointTest.eachIsListedWhereItServesClientsOnAnotherNetwork` is the expected failure.

**Tests.** `PeerNamesTest.peersThatShareALoadBalancersNameAreListedByTheirAddresses`, `HttpEndpointTest.eachIsListedWhereItServesClients` and `OperationsTest.oneThatAnswersAtAnothersUrlDoesNotVouchForItsKeys`.
