# Five rules that stay for now

A study by a model found five rules that bought nothing on 200 small random workloads, or in the stories: `FairOrder.awaitsOffers`, `FairOrder.overshootMs`, `isTheMean` in `shortOfOthers`, `Speeds.needsThePeer` and `PeerRoom.misjudged`. They were to go if large, busy pools bore it.

We took all five out, and ran seed 1 of the family `large-pool`, which has 20 teams on 200 peers:

| | with the rules | without |
| --- | --- | --- |
| worst backlogged lane's error | 1.3% | 2.6% |
| p99 and longest wait of watched tasks | 1.8 and 2.8 s | 1.8 and 5.8 s |
| median time until a lane has its share | 0.1 s | 80 s |
| slot-seconds idle while room is gathered | 518 | 780 |

One seed may be chance, but it does not show that such pools bear the loss. `larkspur-400.json`, where the first rule should matter most, did not end within the 270 s that we gave it. So the rules stay. The commit "Try the scheduler without five rules" has the deletion, and the next one takes it back.
