/** Keys, certificates and TLS settings, all derived from the pool key. */
package dev.allot.node.tls;
