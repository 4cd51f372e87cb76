# Replacing the pool key

## The problem

In 0.3.0 a peer trusted exactly one certificate. A peer with a new key was turned away, so a change of key meant stopping every peer at one moment, and giving every client a new certificate in that moment.

## Options

Only the last was built; the others were reasoned about.

| option | why not |
| --- | --- |
| Agree on the keys in the view, and send the new one over the links | One command, but whoever holds the leaked key is a peer, and is sent the new one too. |
| Several keys, read at start | Three rolling restarts. Each ends tasks that outlast `--grace`, and moves every shard. |
| Two steps, by choosing the key in each handshake and cross-signing the authorities | Saves one copy of a file, for a negotiation that runs only once in years. |
| Several keys in the one file, which peers follow | Chosen. The first is used and all are accepted, so neighbouring steps always work together. |

## What it took besides

- **Open connections.** A busy link never closes, so a retired key would have stayed in for ever. Each connection remembers the keys that it would have accepted, and closes when one of them goes.
  New keys also get a new TLS context, as a resumed session skips the check of the certificate.
- **Half a file.** `cat new.key old.key > pool.key` passes through a file with the new key alone, which is valid, and is step 3. A change counts only once it has been read twice.
- **Knowing that a step is over.** `allot keys` asks each peer, rather than the view: a view would need a decree for each peer at each step.

## On a real pool

Five peers on HTTPS on one machine, with a backlog of 20 ms tasks. Six Python threads each ran one 20 ms command after another, with a new client for every 20. Key files changed at once, or 1 to 3 s apart.

| an outdated connection | replacements | commands | failed or run twice | slowest |
| --- | --- | --- | --- | --- |
| closes at once | 1, then 2 | 4,620; 4,480 | 0 | 6.5 s; 6.5 s |
| is read for 2 s more, while its link dials anew | 3 | 6,840 | 0 | 0.34 s |

I took a closed connection to be harmless, as the link is dialled again at once. But a message on its way is lost, and its call waits to be sent again.
One gap was left, for [a connection under 5 s old](bugs/new-key-dropped-a-young-link.md).
A Prometheus whose CA file was replaced in steps 1 and 3 missed no scrape.

## Browsers

The authority has no name constraints, and its key is on every peer, so a browser that trusted it could be shown any site. Constraints cannot go into the key's own certificate, as `keygen` knows no names yet.
`allot cert --domain` signs a second certificate for the same key, which also serves keys made by 0.3.0. Every name in a server's certificate must lie within the constraints, and a peer's has `localhost` and its addresses.
So a client that asks for a name gets a certificate for that name alone. Chromium and curl accepted a name within the domain, and refused `localhost` and `127.0.0.1` from the same peer.

## Revocations and swapped keys

These details held when the manual was shortened for 0.9.0.

A token is checked when its call takes effect, and again before a read is answered, so a wait that outlasts it ends with 401. Peers store only hashes of tokens, unless one is among a task's variables. A revocation is confirmed once every member knows of it, or after about 7 s if one is silent. By then such a peer knows that it is cut off, and refuses every token with 503. The exceptions are the calls that you need to see or mend that: status, peers, targets, metrics and rights, and for the admin token also ledger, usage, keys, drain and recover. It judges those by the tokens that it last knew, so the revocation's answer names the silent members. It cannot name a peer that the pool has already removed. Expiry goes by the pool's date.

Tokens keep working, and so do the secrets in stored tasks' variables. **Keep `old.key` for as long as you keep backups from before step 2**, as only it opens their secrets. If you swap the key of a stopped pool without these steps, its stored tasks that have secrets fail, and name the key that they need. A machine that was off meanwhile needs the new file before it can join. If the key leaked, also run `allot token replace-admin --key pool.key`, replace the join tokens, and look for strangers in `allot token list` and `allot peers`.
