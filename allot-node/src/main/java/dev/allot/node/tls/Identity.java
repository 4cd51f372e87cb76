package dev.allot.node.tls;

import com.google.common.hash.Hashing;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A private key and the certificate of its public half. */
public record Identity(PrivateKey key, X509Certificate certificate) {
  /** The certificate's SHA-256, in hex. */
  public String fingerprint() {
    return fingerprintOf(certificate);
  }

  public static String fingerprintOf(X509Certificate certificate) {
    return Hashing.sha256().hashBytes(Pem.encoded(certificate)).toString();
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
