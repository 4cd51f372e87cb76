package dev.allot.node.tls;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** PEM text. The JDK's own PEM classes are still a preview in Java 25. */
public final class Pem {
  private static final String KEY = "PRIVATE KEY";
  private static final String CERTIFICATE = "CERTIFICATE";

  private Pem() {}

  public static String of(PrivateKey key) {
    return block(KEY, key.getEncoded());
  }

  public static String of(X509Certificate certificate) {
    return block(CERTIFICATE, encoded(certificate));
  }

  /** Pairs the text's keys with its certificates, in their order. */
  public static List<Identity> identities(String text) throws GeneralSecurityException {
    List<byte[]> keys = find(KEY, text);
    List<X509Certificate> certificates = certificates(text);
    if (keys.size() != certificates.size()) {
      throw new GeneralSecurityException("it must have one certificate for each key");
    }
    List<Identity> identities = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      PrivateKey key =
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(keys.get(i)));
      identities.add(new Identity(key, certificates.get(i)));
    }
    return identities;
  }

  public static List<X509Certificate> certificates(String text) throws GeneralSecurityException {
    List<X509Certificate> all = new ArrayList<>();
    for (byte[] der : find(CERTIFICATE, text)) {
      all.add(
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(der)));
    }
    return all;
  }

  static byte[] encoded(X509Certificate certificate) {
    try {
      return certificate.getEncoded();
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String block(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private static List<byte[]> find(String label, String text) throws GeneralSecurityException {
    List<byte[]> blocks =
        Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END")
            .matcher(text)
            .results()
            .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
            .toList();
    if (blocks.isEmpty()) {
      throw new GeneralSecurityException("it has no " + label + " block");
    }
    return blocks;
  }
}
