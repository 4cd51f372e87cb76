package dev.allot.node.tls;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A private key and the certificate of its public half. */
public record Identity(PrivateKey key, X509Certificate certificate) {
  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
