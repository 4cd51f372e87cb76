package dev.allot.node.tls;

import dev.allot.api.ExecFrame;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.FingerprintTrustManagerFactory;
import io.netty.util.AttributeKey;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * TLS between peers. A peer presents the first of its keys, and accepts any of them. It runs on
 * BoringSSL, which is fast before the JIT has warmed up, and makes no garbage.
 */
public final class PeerTls {
  private static final AttributeKey<List<Identity>> ACCEPTED = AttributeKey.valueOf("accepted");

  /** A link for messages names no protocol, as those of earlier releases do not. */
  private static final ApplicationProtocolConfig STREAMS =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ExecFrame.PROTOCOL);

  private final Supplier<List<Identity>> keys;
  private Contexts contexts;

  private record Contexts(
      List<Identity> keys, SslContext server, SslContext client, SslContext streams) {}

  /** The keys may change at any time. */
  public PeerTls(Supplier<List<Identity>> keys) {
    this.keys = keys;
    this.contexts = contextsFor(keys.get());
  }

  public SslHandler asServer(Channel channel) {
    return contextsFor(channel).server().newHandler(channel.alloc());
  }

  public SslHandler asClient(Channel channel) {
    return contextsFor(channel).client().newHandler(channel.alloc());
  }

  /** For a connection that carries a command's streams, and no messages. */
  public SslHandler asStreamClient(Channel channel) {
    return contextsFor(channel).streams().newHandler(channel.alloc());
  }

  /** Whether the other end may have got in with a key that has since been retired. */
  public boolean isOutdated(Channel channel) {
    return !keys.get().containsAll(channel.attr(ACCEPTED).get());
  }

  /** New keys get new contexts, so that no session of a retired key can be resumed. */
  private synchronized Contexts contextsFor(Channel channel) {
    List<Identity> now = keys.get();
    if (!now.equals(contexts.keys())) {
      contexts = contextsFor(now);
    }
    channel.attr(ACCEPTED).set(now);
    return contexts;
  }

  private static Contexts contextsFor(List<Identity> keys) {
    Identity own = keys.getFirst();
    var server =
        SslContextBuilder.forServer(own.key(), own.certificate()).clientAuth(ClientAuth.REQUIRE);
    var client =
        SslContextBuilder.forClient()
            .keyManager(own.key(), own.certificate())
            .endpointIdentificationAlgorithm(null);
    return new Contexts(
        keys,
        accepting(keys, server.applicationProtocolConfig(STREAMS)),
        accepting(keys, client),
        accepting(keys, client.applicationProtocolConfig(STREAMS)));
  }

  /** Peers trust exactly the pool's own certificates, so names and dates play no part. */
  private static SslContext accepting(List<Identity> keys, SslContextBuilder builder) {
    List<String> fingerprints = keys.stream().map(Identity::fingerprint).toList();
    try {
      return builder
          .sslProvider(SslProvider.OPENSSL)
          .protocols("TLSv1.3")
          .trustManager(
              FingerprintTrustManagerFactory.builder("SHA-256").fingerprints(fingerprints).build())
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
