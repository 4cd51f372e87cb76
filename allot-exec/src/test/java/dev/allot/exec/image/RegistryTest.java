package dev.allot.exec.image;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.TaskUser;
import dev.allot.log.Log;
import dev.allot.spec.ImageName;
import dev.allot.spec.TaskSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real tools pull from a registry that serves one image out of a folder. */
@Timeout(60)
class RegistryTest {
  @TempDir Path folder;
  private HttpServer server;
  private ImageName.InRegistry tagged;
  private Registries registries;
  private PeerImages images;

  /** If it is set, a gateway answers every call with its own page. */
  private volatile @Nullable Integer statusOfPage;

  /** A gateway answers the next call whose path has this with its own 404. */
  private volatile @Nullable String unrouted;

  @BeforeAll
  static void needTools() {
    assumeTrue(ImageTool.missing().isEmpty(), "this host lacks " + ImageTool.missing());
  }

  @BeforeEach
  void serve() throws IOException {
    onHost(
        """
        head -c 99999 /dev/urandom >file; tar cf 1.tar file; echo '{}' >login
        umoci init --layout oci; umoci new --image oci:x; umoci raw add-layer --image oci:x 1.tar
        skopeo copy -q oci:oci:x dir:served
        """);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    String host = "127.0.0.1:" + server.getAddress().getPort();
    tagged = new ImageName.InRegistry(host, "/app", "v1", null);
    registries = new Registries(Map.of("a", folder.resolve("login")), Set.of(host));
    images =
        new PeerImages(
            new PeerImages.Config(registries, null),
            folder.resolve("peer:7400"),
            List.of(),
            new Log(_ -> {}));
  }

  @AfterEach
  void stop() {
    images.close();
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 404, 408, 503})
  void aGatewaysOwnPageIsAnOutage(int status) {
    statusOfPage = status;
    assertAnOutage();
  }

  @Test
  void soIsIts404ForAManifest() {
    unrouted = "/manifests/";
    assertAnOutage();
  }

  @Test
  void aPullOutlastsIts404ForABlob() throws Exception {
    unrouted = "/blobs/";
    assertThat(pull().resolve("file")).exists();
  }

  @Test
  void soIsALoginThatIsBeingRewritten() throws IOException {
    onHost(">login");
    assertAnOutage();
  }

  @Test
  void aDigestIsGrantedOnlyForItsOwnManifest() throws Exception {
    var pinned = new ImageName.InRegistry(tagged.host(), "/app", null, digest());
    onHost("echo >>served/manifest.json");

    assertThatThrownBy(() -> registries.digestOf(pinned, "b")).isInstanceOf(ImageFailure.class);
  }

  @Test
  void theDigestOfSchemaOneLeavesOutItsSignatures() throws Exception {
    onHost(
        """
        rm -r served; skopeo copy -q oci:oci:x docker-archive:old.tar:app:v1
        skopeo copy -q --format v2s1 --digestfile digest docker-archive:old.tar dir:served
        """);

    assertThat(folder.resolve("digest")).hasContent(digest());
  }

  @Test
  void aColonInTheFoldersNameLeadsNowhereOutside() throws Exception {
    assertThat(pull().resolve("file")).hasSameBinaryContentAs(folder.resolve("file"));
    assertThat(folder.resolve("peer")).doesNotExist();
  }

  @Test
  void aLayerThatWasCutShortIsNoOutage() throws Exception {
    onHost(
        """
        truncate -s 9999 1.tar; umoci raw add-layer --image oci:x 1.tar
        skopeo copy -q oci:oci:x dir:served
        """);

    assertThatThrownBy(this::pull).isInstanceOf(ImageFailure.class).hasMessageContaining("EOF");
  }

  @Test
  void aToolThatIsKilledIsThePeersFault() {
    assertThatThrownBy(() -> asTool("kill $$")).isInstanceOf(IOException.class);
  }

  @Test
  void aTerminalsSignalsDoNotReachATool() throws Exception {
    assertThat(asTool("set -- $(cat /proc/$$/stat); [ $1 = $5 ] && echo own group || :"))
        .isEqualTo("own group\n");
  }

  @Test
  void skopeoFindsNoLoginOfThePeersOwnUser() throws Exception {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    Files.writeString(folder.resolve("variables"), asTool("export -p"));

    // This reads the default file, as a pull from a mirror does.
    onHost(
        """
        unshare --mount sh -ec 'mount -t tmpfs none /run; mkdir -p /run/containers/0
          echo "$0" >/run/containers/0/auth.json
          env -i PATH="$PATH" skopeo login --get-login localhost
          ! env -i sh -c ". ./variables; skopeo login --get-login localhost"
          ' '{"auths":{"localhost":{"auth":"YTpi"}}}'
        """);
  }

  @Test
  void aLongPullBearsAnOutage() throws Exception {
    var nanos = new AtomicLong();
    var clock =
        new Ticker() {
          @Override
          public long read() {
            return nanos.get();
          }
        };
    PeerImages.Call<String> breaksAfterAnHour =
        () -> {
          if (nanos.getAndAdd(Duration.ofHours(1).toNanos()) == 0) {
            throw ImageFailure.outage("connection reset");
          }
          return "pulled";
        };

    assertThat(
            PeerImages.throughOutage(
                breaksAfterAnHour, Stopwatch.createUnstarted(clock), new Log(_ -> {})))
        .isEqualTo("pulled");
  }

  private static String asTool(String script) throws Exception {
    return new String(
        ImageTool.run(Path.of("/"), List.of("sh", "-c", script), ImageTool.briefly()), UTF_8);
  }

  private void assertAnOutage() {
    assertThatThrownBy(this::digest)
        .isInstanceOfSatisfying(
            ImageFailure.class, e -> assertThat(e.mayPass()).as(e.getMessage()).isTrue());
  }

  private String digest() throws Exception {
    return registries.digestOf(tagged, "a");
  }

  private Path pull() throws Exception {
    String name = tagged.content() + "@" + digest();
    TaskSpec task = TaskSpec.of(TaskRequest.builder("a").script("").image(name).build());
    try (ImageLease lease =
        images.take(Runner.Launch.of("1", 0, 1, task, 1, Map.of(), 0, null, 1), null)) {
      return requireNonNull(lease.await(() -> false)).root();
    }
  }

  private void answer(HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    Integer status = statusOfPage;
    String part = unrouted;
    if (part != null && path.contains(part)) {
      unrouted = null;
      status = 404;
    }
    byte[] body = (status == null ? "{}" : "<html>Back soon</html>").getBytes(UTF_8);
    if (status == null && path.contains("/manifests/")) {
      body = Files.readAllBytes(folder.resolve("served/manifest.json"));
      boolean old = new String(body, UTF_8).contains("fsLayers");
      call.getResponseHeaders()
          .add(
              "Content-Type",
              old ? "application/json" : "application/vnd.oci.image.manifest.v1+json");
    } else if (status == null && path.contains("/blobs/")) {
      body = Files.readAllBytes(folder.resolve("served", path.substring(path.indexOf(':') + 1)));
    }
    try (call) {
      call.sendResponseHeaders(status == null ? 200 : status, body.length);
      call.getResponseBody().write(body);
    }
  }

  private void onHost(String script) throws IOException {
    assertThat(TestRunner.onHost("exec 2>&1; set -e; cd \"$1\"\n" + script + "\necho done", folder))
        .endsWith("done");
  }
}
