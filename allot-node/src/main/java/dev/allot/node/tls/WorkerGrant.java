package dev.allot.node.tls;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.allot.api.Since;
import dev.allot.api.WorkerBounds;
import dev.allot.codec.Codec;
import dev.allot.codec.WellFormed;
import dev.allot.env.Credential;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.signers.DSADigestSigner;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.util.PublicKeyFactory;

/**
 * What a worker's certificate says.
 *
 * @param authority the public key that signs it and its successors, in Base64
 * @param poolKeys the fingerprints by which the worker knows the stable peers. So it learns of a
 *     new pool key by renewing, with nothing to trust but its authority.
 */
@Since(7)
public record WorkerGrant(
    Credential credential, WorkerBounds bounds, String authority, List<String> poolKeys) {
  /** Under the arc that takes any UUID. */
  static final String OID = "2.25.163847592018374650192837465019283746501";

  /** A key keeps the multiples of its point that a check has worked out. */
  private static final LoadingCache<String, AsymmetricKeyParameter> AUTHORITIES =
      CacheBuilder.newBuilder().maximumSize(1_000).build(CacheLoader.from(WorkerGrant::keyOf));

  /** Whether it is meant as a worker's, or an applicant's. That proves nothing. */
  static boolean isClaimedBy(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().equals(Certificates.WORKER);
  }

  /** Reads it, and checks no signature. */
  public static WorkerGrant claimedIn(X509Certificate certificate) throws CertificateException {
    try {
      byte[] extension =
          ASN1OctetString.getInstance(certificate.getExtensionValue(OID)).getOctets();
      WorkerGrant grant =
          Codec.PLAIN.decode(ASN1OctetString.getInstance(extension).getOctets(), WorkerGrant.class);
      checkArgument(WellFormed.is(grant));
      return grant;
    } catch (RuntimeException e) {
      throw new CertificateException("it is no worker's certificate", e);
    }
  }

  /** Reads it, if that authority has signed it. */
  public static WorkerGrant signedBy(String authority, X509Certificate certificate)
      throws CertificateException {
    // Five times as quick as the JDK's, and ten times before the JIT has warmed up.
    var verifier = new DSADigestSigner(new ECDSASigner(), new SHA256Digest());
    verifier.init(false, AUTHORITIES.getUnchecked(authority));
    byte[] signed = certificate.getTBSCertificate();
    verifier.update(signed, 0, signed.length);
    if (!verifier.verifySignature(certificate.getSignature())) {
      throw new CertificateException("another authority has signed it");
    }
    return claimedIn(certificate);
  }

  private static AsymmetricKeyParameter keyOf(String authority) {
    try {
      return PublicKeyFactory.createKey(Base64.getDecoder().decode(authority));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
