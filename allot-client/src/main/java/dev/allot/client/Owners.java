package dev.allot.client;

import dev.allot.api.KeyPlaces;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The peers that own lanes' shards, as replies have named them. A task that is sent to its owner
 * starts one or two hops sooner. Any peer takes it, so a stale entry costs only those hops.
 */
final class Owners {
  private static final Pattern HINT = Pattern.compile("(\\d{1,4})/([1-9]\\d{0,3}) (\\S+)");

  /** The JDK closes a connection after five idle seconds. */
  private static final Duration IDLE_LIFE = Duration.ofSeconds(4);

  private record Shards(int count, Map<Integer, URI> owners) {}

  private final ClientConfig config;
  private final Http http;
  private final Map<String, Shards> byLane = new ConcurrentHashMap<>();
  private final Map<URI, Long> servedAtNs = new ConcurrentHashMap<>();
  private final Map<URI, Long> dialledAtNs = new ConcurrentHashMap<>();

  Owners(ClientConfig config, Http http) {
    this.config = config;
    this.http = http;
  }

  /**
   * The task's owner, if a connection to it is open. A handshake costs more than the hops, and the
   * owner may be behind a firewall, so one is opened only in the background, for later tasks.
   */
  @Nullable URI connectedTo(TaskRequest task) {
    Shards shards = task.lane() == null ? null : byLane.get(task.lane());
    URI owner =
        shards == null || task.key() == null
            ? null
            : shards.owners().get(KeyPlaces.of(task.key(), shards.count()));
    if (owner == null || lately(servedAtNs.get(owner))) {
      return owner;
    }
    if (!lately(dialledAtNs.get(owner))) {
      dialledAtNs.put(owner, System.nanoTime());
      ClientExchange.inBackground(() -> dial(owner));
    }
    return null;
  }

  /** A peer that fails or is slow gets no more tasks until it has answered a probe. */
  void answered(URI peer, @Nullable PeerReply reply) {
    if (reply != null && reply.isOk() && !reply.slow()) {
      servedAtNs.put(peer, System.nanoTime());
    } else {
      servedAtNs.remove(peer);
    }
  }

  /** Takes in the header {@code Allot-Owner}, such as {@code 2/4 https://host7:7401}. */
  void learn(String lane, String hint) {
    Matcher parts = HINT.matcher(hint);
    URI owner = parts.matches() ? trusted(parts.group(3)) : null;
    if (owner != null) {
      int count = Integer.parseInt(parts.group(2));
      byLane
          .compute(
              lane,
              (_, known) ->
                  known != null && known.count() == count
                      ? known
                      : new Shards(count, new ConcurrentHashMap<>()))
          .owners()
          .put(Integer.parseInt(parts.group(1)), owner);
    }
  }

  private void dial(URI owner) {
    try {
      answered(owner, http.send(owner, Http.PROBE));
    } catch (IOException _) {
      answered(owner, null);
    }
  }

  private static boolean lately(@Nullable Long atNs) {
    return atNs != null && System.nanoTime() - atNs < IDLE_LIFE.toNanos();
  }

  /** The token goes only where the user sent it, or to a peer that proves to be of this pool. */
  private @Nullable URI trusted(String text) {
    try {
      URI url = new URI(text);
      boolean provable = config.caPem() != null && "https".equals(url.getScheme());
      return provable || config.urls().contains(url) ? url : null;
    } catch (URISyntaxException _) {
      return null;
    }
  }
}
