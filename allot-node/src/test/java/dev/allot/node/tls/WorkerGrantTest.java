package dev.allot.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.WorkerBounds;
import dev.allot.env.Credential;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkerGrantTest {
  private final KeyPair keys;
  private final String authority;
  private final WorkerGrant grant;

  WorkerGrantTest() throws GeneralSecurityException {
    keys = Certificates.newKeys();
    authority = Base64.getEncoder().encodeToString(keys.getPublic().getEncoded());
    var bounds = new WorkerBounds(List.of(), null, Map.of());
    grant = new WorkerGrant(new Credential("fleet", 1, "", 2), bounds, authority, List.of());
  }

  @Test
  void itIsBelievedOnlyIfItsAuthorityHasSignedIt() throws Exception {
    assertThat(WorkerGrant.signedBy(authority, signedWith(keys))).isEqualTo(grant);
    X509Certificate forged = signedWith(Certificates.newKeys());
    assertThatThrownBy(() -> WorkerGrant.signedBy(authority, forged))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void aChangeOfAnyByteIsRefusedOrChangesNothingThatWasSigned() throws Exception {
    X509Certificate genuine = signedWith(keys);
    int refused = 0;
    for (int at = 0; at < genuine.getEncoded().length; at++) {
      byte[] bytes = genuine.getEncoded();
      bytes[at] ^= 1;
      try {
        var changed =
            (X509Certificate)
                CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(bytes));
        assertThat(WorkerGrant.signedBy(authority, changed)).isEqualTo(grant);
        assertThat(changed.getTBSCertificate()).isEqualTo(genuine.getTBSCertificate());
      } catch (CertificateException _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(genuine.getTBSCertificate().length);
  }

  private X509Certificate signedWith(KeyPair signer) throws GeneralSecurityException {
    return Certificates.forWorker(
        signer.getPrivate(), Certificates.newKeys().getPublic(), grant, Certificates.VALID_UNTIL);
  }
}
