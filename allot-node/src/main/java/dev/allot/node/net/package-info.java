/**
 * Links between peers: TCP with mutual TLS. {@link dev.allot.node.net.TlsNetwork} keeps a {@code
 * Link} for each address in use, and a link sends over one {@code PeerConnection} at a time.
 */
package dev.allot.node.net;
