package dev.allot.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class CertificatesTest {
  private static final Identity KEY = Certificates.newAuthority();
  private static final List<String> HOSTS = List.of("P1.pool.example", "localhost", "10.0.0.1");

  @Test
  void aLimitedAuthorityVouchesForItsDomainAndNothingElse() throws Exception {
    SslContext peer = HttpsCertificates.serving(() -> KEY, HOSTS);
    checkWithin("pool.example", shownTo("p1.pool.example", KEY, peer));

    for (String other : List.of("bank.example", "evilpool.example", "10.0.0.1", "fd00::1")) {
      X509Certificate forged = Certificates.newServer(KEY, List.of(other)).certificate();
      assertThatThrownBy(() -> checkWithin("pool.example", forged))
          .as(other)
          .hasMessageContaining("name constraints");
    }
  }

  @Test
  void everyNameIsSignedByThePresentKey() throws Exception {
    var key = new AtomicReference<>(KEY);
    SslContext peer = HttpsCertificates.serving(key::get, HOSTS);

    for (Identity present : List.of(KEY, Certificates.newAuthority())) {
      key.set(present);
      for (String host : HOSTS) {
        assertThat(shownTo(host, present, peer).getIssuerX500Principal())
            .isEqualTo(present.certificate().getSubjectX500Principal());
      }
    }
    assertThatThrownBy(() -> shownTo("other.example", key.get(), peer))
        .hasStackTraceContaining("other.example");
  }

  /** Java reads no constraints from an anchor, so the limited certificate stands below one. */
  private static void checkWithin(String domain, X509Certificate server)
      throws GeneralSecurityException {
    var parameters = new PKIXParameters(Set.of(new TrustAnchor(KEY.certificate(), null)));
    parameters.setRevocationEnabled(false);
    var path = List.of(server, Certificates.limitedTo(KEY, List.of(domain)));
    CertPathValidator.getInstance("PKIX")
        .validate(CertificateFactory.getInstance("X.509").generateCertPath(path), parameters);
  }

  private static X509Certificate shownTo(String host, Identity trusted, SslContext peer)
      throws SSLException {
    SslHandler tls =
        SslContextBuilder.forClient()
            .trustManager(trusted.certificate())
            .endpointIdentificationAlgorithm("HTTPS")
            .build()
            .newHandler(ByteBufAllocator.DEFAULT, host, 443);
    var client = new EmbeddedChannel(tls);
    var server = new EmbeddedChannel(peer.newHandler(ByteBufAllocator.DEFAULT));
    while (!tls.handshakeFuture().isDone()) {
      carry(client, server);
      carry(server, client);
    }
    return (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes; (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
  }
}
