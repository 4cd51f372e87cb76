# A proxy's refusal was waited out (assumes-4)

**How it showed.** Behind a proxy that allows 1 MiB, an `Executor`'s large call never ended.

**Cause.** The Python client took every reply that was not the pool's JSON for an outage, whatever its status, and futures wait out an outage.

**Fix.** Such a status from 400 to 499 is final, but for those that a proxy gives while it has no peer or is busy: 404, 408, 421, 425 and 429. The client also reads the reply if the proxy hangs up while the body is being sent. The Java client already failed at once, and now names the size to allow.

**Tests.** `test_proxies.py` and `AllotClientTest`.
