package dev.allot.node.tls;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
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

  public static PrivateKey privateKey(String text) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(find(KEY, text)));
  }

  public static X509Certificate certificate(String text) throws GeneralSecurityException {
    var der = new ByteArrayInputStream(find(CERTIFICATE, text));
    return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(der);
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

  private static byte[] find(String label, String text) throws GeneralSecurityException {
    Matcher block = Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END").matcher(text);
    if (!block.find()) {
      throw new GeneralSecurityException("it has no " + label + " block");
    }
    return Base64.getMimeDecoder().decode(block.group(1));
  }
}
