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

## Browsers

The authority has no name constraints, and its key is on every peer, so a browser that trusted it could be shown any site. Constraints cannot go into the key's own certificate, as `keygen` knows no names yet.
`allot cert --domain` signs a second certificate for the same key, which also serves keys made by 0.3.0. Every name in a server's certificate must lie within the constraints, and a peer's has `localhost` and its addresses.
So a client that asks for a name gets a certificate for that name alone.
