# Slowed tasks are demand

A lender starts beside the borrowers at once, so a pool can run 14 tasks on 8 slots while nothing waits. `/v1/demand` then told an autoscaler that it lacked nothing (others-6).

| option | verdict |
| --- | --- |
| Only add a field for slowed tasks | Autoscalers that follow the manual read `tasks`, and would see nothing. |
| Add all that slowed tasks lack to `tasks` | Tasks do not move, so a new worker does not lower that figure. An autoscaler would add workers until its limit. |
| **Add what they lack beyond the pool's idle room, and count them in `slowed`** | Built. |

On real peers the demand in that case is 6 tasks. In simulation it falls to 0 once a worker has joined, while `slowed` stays. The new worker takes the lender's next tasks, and the borrowers speed up as their neighbours end. An autoscaler that drains idle workers at once would drain that one and start another, so the manual and the example keep workers while any task is slowed.

Idle room is the pool's, bounded by the slots of the peers that the shape fits. That can be too much where other shapes fill those peers. An exact figure would need each shard's use of each worker in the answer.

## What the demand counts

These details held when the manual was shortened for 0.9.0.

`GET /v1/demand` counts the waiting tasks by what each needs of a peer: slots, memory, labels, devices and account. It leaves out tasks that a cap, a pause, a hold, a begin time, `max_running` or another job keeps waiting. `"fits": false` marks a shape that no present peer could run.

Slowed tasks are demand too. A shape's `slowed` counts them, and its `tasks` includes what they lack, so that four at half speed count as two. Tasks do not move, so a new worker takes only later tasks, and the slowed ones speed up as their neighbours end. Once the pool has idle room for what they lack, they add nothing to `tasks`.
