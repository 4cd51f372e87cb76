# Leaving a paused peer

## The problem

The kernel of a stopped process still accepts connections and buffers requests. A client could not tell that from a peer that was
holding a reply on purpose, so it waited out its 15 s limit. With one of two peers under SIGSTOP, `allot submit` took 15.4 s.

## Options

| Option | Verdict |
| --- | --- |
| A shorter limit on replies | Only reasoned about. A peer takes up to 3.5 s to give up on a shard, and long polls take longer, so no one limit fits. |
| Send the call to a second peer after a second | Only reasoned about. It doubles the load just when the pool is slow, and every long poll too. |
| Probe `/healthz` while the call is open | Chosen. The probe is answered off the protocol's thread, so a busy peer passes and a stopped one does not. |

With the probe, on 5 real peers over HTTPS and a crowded host, 18 runs of `allot submit` against one paused and one healthy URL took 0.9 to 3.8 s, start-up included; 16 took under 2.2 s.
Each began at either URL by chance. Python submissions that all began there took 1.0 to 3.3 s (9 runs). These times include any wait for the pool to
replace the paused peer as a replica. Each of the three rounds sent 5,008 tasks and got 5,008 results.

An abandoned request is still served if the peer wakes. Keys make that harmless for submissions. A change of lanes is not harmless: it could undo the caller's next change.
So changes probe before they are sent, and then keep the long limit. A peer that stops between the probe and the change still costs 15 s.

## Python's connections

The Python client opened a connection for each call, and so paid a TLS handshake: 4.4 to 5.0 ms to read one task, against about 1 ms in Java.
It now keeps them, and takes 0.5 to 1.8 ms.

The first version (`3368162`) watched each call with a thread of its own, and reading one task still took 3.9 to 4.0 ms. `Thread.start` waits until the new thread has run, which on a crowded host
is a scheduler tick. One thread for each peer now watches all calls.

## Found on the way

Timing the clients left 1.4 million results in a pool, and then `allot results --job` listed none of a job's 300 tasks, with exit code 0. A page gave up after 3 s of
passing over other jobs' results and came back empty, which means caught up. No test had had that many results in front of a job.

## When a client moves

These details held when the manual was shortened for 0.9.0.

`submit` takes any number of tasks, and sends them in batches. A client resends what was not stored. It keeps to one URL, and moves to another when that peer fails, reports that it is slow, or is silent. That takes about 0.15 s if its calls have been quick and another peer answers, and otherwise up to 1.3 s. Changes to lanes and tokens wait longer for a stalled peer, because it would still carry them out when it wakes.

A proxy or load balancer before the peers must allow requests of 16 MiB, as by `client_max_body_size 16m` in nginx. Its 413 fails the call at once with `too_large`. So does any other status from 400 to 499 that repeating cannot mend, with the code `unauthorized`, `forbidden` or `invalid`.
