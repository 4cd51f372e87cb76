package dev.allot.node.tls;

import com.google.common.hash.Hashing;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.FingerprintTrustManagerFactory;
import java.util.Collection;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/** TLS settings, on BoringSSL: it is fast before the JIT has warmed up, and makes no garbage. */
public final class Tls {
  private Tls() {}

  public static SslContext peerServer(Identity pool) throws SSLException {
    return forPeers(SslContextBuilder.forServer(pool.key(), pool.certificate()), pool)
        .clientAuth(ClientAuth.REQUIRE)
        .build();
  }

  public static SslContext peerClient(Identity pool) throws SSLException {
    return forPeers(SslContextBuilder.forClient().keyManager(pool.key(), pool.certificate()), pool)
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /** For the HTTP API: a fresh certificate for these hosts, signed by the pool key. */
  public static SslContext httpServer(Identity pool, Collection<String> hosts) throws SSLException {
    Identity server = Certificates.newServer(pool, hosts);
    return SslContextBuilder.forServer(server.key(), server.certificate())
        .sslProvider(SslProvider.OPENSSL)
        .build();
  }

  /** Peers trust exactly the pool's own certificate, so names and dates play no part. */
  private static SslContextBuilder forPeers(SslContextBuilder builder, Identity pool) {
    String fingerprint = Hashing.sha256().hashBytes(Pem.encoded(pool.certificate())).toString();
    TrustManagerFactory trust =
        FingerprintTrustManagerFactory.builder("SHA-256").fingerprints(fingerprint).build();
    return builder.sslProvider(SslProvider.OPENSSL).protocols("TLSv1.3").trustManager(trust);
  }
}
