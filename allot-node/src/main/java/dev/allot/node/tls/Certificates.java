package dev.allot.node.tls;

import com.google.common.net.InetAddresses;
import dev.allot.codec.Codec;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues certificates. Only a worker's expires, so that a wrong clock cannot stop a pool. */
public final class Certificates {
  private static final Instant VALID_FROM = Instant.parse("2000-01-01T00:00:00Z");
  public static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");
  private static final int IPV4_BYTES = 4;
  private static final int IPV6_BYTES = 16;
  static final X500Principal WORKER = new X500Principal("CN=allot worker");
  private static final SecureRandom RANDOM = new SecureRandom();

  private Certificates() {}

  /** The root of a new pool. */
  public static Identity newAuthority() {
    try {
      KeyPair keys = newKeys();
      // A name of its own lets one trust store hold several pools.
      var name = new X500Principal("CN=allot pool " + Long.toHexString(RANDOM.nextLong()));
      X509v3CertificateBuilder draft = authorityDraft(name, keys.getPublic());
      return new Identity(keys.getPrivate(), sign(draft, keys.getPrivate()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a pool key", e);
    }
  }

  /**
   * The same authority, good only for HTTPS servers within these domains. A browser can trust it
   * without letting the pool key speak for any other site.
   */
  public static X509Certificate limitedTo(Identity authority, Collection<String> domains) {
    X509Certificate whole = authority.certificate();
    GeneralSubtree[] permitted =
        domains.stream()
            .map(domain -> new GeneralSubtree(new GeneralName(GeneralName.dNSName, domain)))
            .toArray(GeneralSubtree[]::new);
    // A kind of name that is not mentioned would be permitted.
    GeneralSubtree[] excluded = {everyAddressOf(IPV4_BYTES), everyAddressOf(IPV6_BYTES)};
    var usage = new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth);
    try {
      X509v3CertificateBuilder draft =
          authorityDraft(whole.getSubjectX500Principal(), whole.getPublicKey())
              .addExtension(Extension.extendedKeyUsage, false, usage)
              .addExtension(
                  Extension.nameConstraints, true, new NameConstraints(permitted, excluded));
      return sign(draft, authority.key());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate", e);
    }
  }

  /** An address and a mask, both of zeros. */
  private static GeneralSubtree everyAddressOf(int bytes) {
    var range = new DEROctetString(new byte[2 * bytes]);
    return new GeneralSubtree(new GeneralName(GeneralName.iPAddress, range));
  }

  /** An HTTPS server's identity for these host names and IP addresses. */
  public static Identity newServer(Identity authority, Collection<String> hosts) {
    try {
      KeyPair keys = newKeys();
      X509Certificate issuer = authority.certificate();
      var names =
          new GeneralNames(hosts.stream().map(Certificates::name).toArray(GeneralName[]::new));
      var issuerId =
          new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey());
      var usage = new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth);
      X509v3CertificateBuilder draft =
          draft(
                  issuer.getSubjectX500Principal(),
                  new X500Principal("CN=allot peer"),
                  keys.getPublic())
              .addExtension(Extension.authorityKeyIdentifier, false, issuerId)
              .addExtension(Extension.extendedKeyUsage, false, usage)
              .addExtension(Extension.subjectAlternativeName, false, names);
      return new Identity(keys.getPrivate(), sign(draft, authority.key()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make an HTTPS certificate", e);
    }
  }

  /**
   * For a worker that has yet to join. It proves nothing, and opens only the exchange of a token.
   */
  public static Identity newApplicant() {
    try {
      KeyPair keys = newKeys();
      return new Identity(
          keys.getPrivate(), sign(draft(WORKER, WORKER, keys.getPublic()), keys.getPrivate()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a key", e);
    }
  }

  /** No client trusts its issuer's name, so no worker can serve HTTPS as the pool. */
  public static X509Certificate forWorker(
      PrivateKey authority, PublicKey key, WorkerGrant grant, Instant until)
      throws GeneralSecurityException {
    try {
      X509v3CertificateBuilder draft =
          draft(new X500Principal("CN=allot join token"), WORKER, key, until)
              .addExtension(
                  new ASN1ObjectIdentifier(WorkerGrant.OID),
                  false,
                  new DEROctetString(Codec.PLAIN.encode(grant)));
      return sign(draft, authority);
    } catch (IOException | OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  public static PublicKey publicKey(byte[] encoded) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
  }

  private static GeneralName name(String host) {
    int kind = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    return new GeneralName(kind, host);
  }

  public static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder authorityDraft(X500Principal name, PublicKey key)
      throws GeneralSecurityException, IOException {
    var usage = new KeyUsage(KeyUsage.keyCertSign | KeyUsage.digitalSignature);
    return draft(name, name, key)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
        .addExtension(Extension.keyUsage, true, usage);
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key)
      throws GeneralSecurityException, IOException {
    return draft(issuer, subject, key, VALID_UNTIL);
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key, Instant until)
      throws GeneralSecurityException, IOException {
    var keyId = new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key);
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(120, RANDOM),
            Date.from(VALID_FROM),
            Date.from(until),
            subject,
            key)
        .addExtension(Extension.subjectKeyIdentifier, false, keyId);
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
  }
}
