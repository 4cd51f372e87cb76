package dev.allot.exec.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.entry.Visitor;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.mount.HiddenPaths;
import dev.allot.log.Log;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs tasks in a tiny image, which is made of a few of the host's programs. */
class ImageTest extends RunnerCase {
  private static final String IMAGE = "oci:" + "0".repeat(64);
  private static final String EDIT_LAYOUT =
      """
        cd oci; store() { sum=$(sha256sum new | cut -c-64); size=$(wc -c <new); mv new blobs/sha256/$sum
          blob='{"mediaType":"application/vnd.oci.image.'$1'.v1+json","digest":"sha256:'$sum'","size":'$size'}'; }
        index() { echo '{"schemaVersion":2,"manifests":['"$1]}"; }
        """;

  private final AtomicInteger fetches = new AtomicInteger();
  private PeerImages images;

  @BeforeEach
  void makeImage() throws IOException {
    assumeTrue(ImageTool.missing().isEmpty(), "this host lacks " + ImageTool.missing());
    onHost(
        """
        all="/bin/sh /bin/cat /bin/ls /bin/sleep /usr/bin/id"
        tar chPf base.tar --hard-dereference $all $(ldd $all | grep -o '[[:space:]]/[^ ]*' | sort -u)
        umoci init --layout oci; umoci new --image oci:x; umoci raw add-layer --image oci:x base.tar
        umoci config --image oci:x --config.env FROM_IMAGE=a=b
        mkdir -m 777 open; echo shown >open/file; chmod 666 open/file
        """);
    images =
        new PeerImages(
            PeerImages.Config.DEFAULT, peer.data.resolve("images"), List.of(), new Log(_ -> {}));
    peer.runner.useImages(images);
    peer.runner.useFileStore(new OneLayout());
  }

  @AfterEach
  void closeImages() {
    if (images != null) {
      images.close();
    }
  }

  @Test
  void aTaskSeesTheImageUnderItsOwnIdentityAndLeavesNothingForTheNext() {
    String identity =
        "id -u; id -un; id -G; while read a b; do case $a in Cap[EP]*|NoNew*|Umask*) echo $b; esac; done </proc/$$/status; ls /proc/$$/fd";
    assertThat(run(identity).output())
        .isEqualTo(peer.run(TestRunner.shell("a", identity)).output());
    for (int i = 0; i < 3; i++) {
      TestRunner.assertEnded(
          run(
              "ls /tmp; ls; ls /usr/bin; echo $FROM_IMAGE; echo >a; echo >/tmp/b; (echo >/bin/cat) 2>&-; exit 3"),
          3,
          "id\na=b\n");
    }
    assertThat(run("echo whole | cat").output()).isEqualTo("whole\n");
    assertThat(fetches).hasValue(1);
  }

  @Test
  void noForkServerKeepsOneTasksMountsForTheNext() {
    var task = request("echo ${ALLOT_FORK_SERVER-cold}").toBuilder().forkServer("one");
    TestRunner.assertEnded(peer.run(task.build()), 0, "cold\n");
  }

  @Test
  void aScriptRunsByTheShellThatTheImageHas() {
    var task =
        TaskRequest.builder("a").key("key").image(IMAGE).script("echo $1").command(List.of("hi"));
    TestRunner.assertEnded(peer.run(task.build()), 0, "hi\n");
  }

  @Test
  void aTaskInAnImageStandsStillInALapseOfTheLease() throws Exception {
    assumeCgroup(Cgroup.UNIFIED);
    Path open = folder.resolve("open");
    var waiting = request("echo; until [ -e /open/go ]; do :; done; echo >/open/did").toBuilder();
    var task = peer.start(waiting.mounts(List.of(open + ":/open")).build());
    TestRunner.await(() -> !peer.printed(task).isEmpty());
    peer.lapse();
    Files.createFile(open.resolve("go"));
    Thread.sleep(200);
    assertThat(open.resolve("did")).doesNotExist();
    peer.runner.renewLease(600_000_000);

    TestRunner.assertEnded(task.exit().join(), 0, "\n");
    assertThat(open.resolve("did")).exists();
  }

  @Test
  void limitsAndSignalsReachIt() throws Exception {
    var task = peer.start(request("trap 'ls /usr/bin; exit 7' TERM; echo up; while :; do :; done"));
    TestRunner.await(() -> peer.printed(task).contains("up"));
    task.run().terminate();
    assertThat(task.exit().join().output()).isEqualTo("up\nid\n");
    assertThat(run("kill -SEGV $$").reason()).isEqualTo("killed by signal 11");
    var greedy = request("a=a; while :; do a=$a$a; done").toBuilder().memoryMb(32);
    assertThat(peer.run(greedy.build()).reason()).contains("memory");
  }

  @Test
  void mountsShowFilesAndFoldersWhereverTheyAreAskedFor() {
    Path open = folder.resolve("open");
    Runner.Exit exit =
        run(
            "cat /tmp/a/b/file /etc/one; echo new >/new/deep/made; echo no >/tmp/a/b/file",
            open + ":/tmp/a/b:ro",
            open + "/file:/etc/one",
            open + ":/new/deep");
    assertThat(exit.output()).isEqualTo("shown\nshown\n");
    assertThat(exit.errors()).contains("Read-only");
    assertThat(open.resolve("made")).hasContent("new");
    assertRefused(run("true", "/no/such:/x"), "cannot mount /no/such on /x: No such file");
  }

  @Test
  void aMountShowsNothingThatIsHidden() throws IOException {
    for (Path hidden : List.of(peer.key, peer.secret)) {
      for (Runner.Exit exit :
          List.of(
              run("cat /host" + hidden, "/:/host"),
              run("cat /x", hidden + ":/x"),
              run("cat /x", "/proc/1/root" + hidden + ":/x"),
              run("cat /x/" + hidden.getFileName(), hidden.getParent() + ":/x"))) {
        assertThat(exit.output()).isEmpty();
        assertThat(exit.code()).isNotZero();
        assertThat(exit.peerFault()).isNull();
      }
    }
    assumeTrue(TaskUser.PEER_IS_ROOT);
    onHost("mkdir -m 700 closed; mkdir -m 777 closed/inner");
    assertRefused(run("true", folder + "/closed/inner:/x"), "Permission denied");
    assertRefused(run("true", folder + ":/x", folder + "/open:/x/made"), "cannot mount");
    assertThat(folder.resolve("made")).doesNotExist();
  }

  @Test
  void whatBecomesASecretIsCoveredInARunningTasksMount() throws Exception {
    onHost("mkdir -m 755 open/late; touch open/late/file");
    var task =
        peer.start(
            request(
                "echo up; while [ -e /x/late/file ]; do sleep 0.02; done", folder + "/open:/x"));
    TestRunner.await(() -> peer.printed(task).contains("up"));
    assertThat(task.exit()).isNotDone();
    try (var neighbour = new HiddenPaths(List.of(folder.resolve("open/late")))) {
      neighbour.publish();
      assertThat(task.exit().join().code()).isZero();
    }
  }

  @Test
  void layersAndLinksLeadNowhereOutside() throws IOException {
    onHost(
        """
        mkdir links files files/out; echo x >files/out/file; echo x >files/dots
        for name in out etc; do ln -s "$PWD/open" links/$name; done
        mkdir -p "links$PWD/open"
        tar cf 1.tar -C links .
        tar cPf 2.tar -C files --transform "s|^dots|../../../../../../../../../..$PWD/open/dots|" out/file dots
        mkdir gone gone/out; touch gone/out/.wh.file; tar cf 3.tar -C gone out/.wh.file
        for n in 1 2 3; do umoci raw add-layer --image oci:x $n.tar; done
        """);
    TestRunner.assertEnded(run("echo ran"), 0, "ran\n");
    assertThat(run("cat /out/file", "/usr:/out/point").output()).isEmpty();
    assertThat(Folders.list(folder.resolve("open"))).containsExactly(folder.resolve("open/file"));
    onHost("[ \"$(cat open/file; stat -c %a open open/file)\" = 'shown\n777\n666' ]");
  }

  @Test
  void aHardLinkToTheHostIsRefused() throws IOException {
    onHost(
        """
        echo x >a; ln a b; tar cPf 1.tar --transform "s|^a|../../../../../../../../../..$PWD/open/file|RSh" a b
        umoci raw add-layer --image oci:x 1.tar
        """);
    assertRefused(run("cat /b"), "its image cannot be used");
  }

  @Test
  void aWrongArchitectureIsTheTasksOwnFailure() throws IOException {
    onHost("umoci config --image oci:x --architecture s390x");
    assertRefused(run("true"), "it is built for linux/s390x");
  }

  @Test
  void aHugeConfigurationIsTheTasksOwnFailure() throws IOException {
    onHost(
        EDIT_LAYOUT
            + """
        (printf '{"author":"'; head -c 2000000 /dev/zero | tr '\\0' '<'; echo '"}') >new; store config
        echo '{"schemaVersion":2,"layers":[],"config":'"$blob}" >new; store manifest
        index "$blob" >index.json
        """);
    assertRefused(run("true"), "its description is larger than 8 MiB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gnu", "pax", "ustar"})
  void aWhiteoutDoesNotFollowALinkOfItsOwnLayer(String format) throws IOException {
    String old = "d".repeat(98);
    onHost(
        """
        old=%s; mkdir $old new; echo 1 >$old/rate; echo 2 >new/rate; touch gone
        tar cf 1.tar $old new gone; touch $old/.wh.rate .wh.gone; mkdir up; ln -s new up/$old
        tar cf 2.tar --format=%s -C up ./$old -C .. $old/.wh.rate .wh.gone
        for n in 1 2; do umoci raw add-layer --image oci:x $n.tar; done
        """
            .formatted(old, format));
    TestRunner.assertEnded(run("cat /" + old + "/rate; [ ! -e /gone ]"), 0, "2\n");
  }

  @Test
  void norDoesItFollowAHardLinkToALink() throws IOException {
    onHost(
        """
        mkdir old new up; echo 1 >old/rate; echo 2 >new/rate; tar cf 1.tar old new
        touch old/.wh.rate; ln -s new up/first; ln -P up/first up/old
        tar cf 2.tar -C up first old -C .. old/.wh.rate
        for n in 1 2; do umoci raw add-layer --image oci:x $n.tar; done
        """);
    TestRunner.assertEnded(run("cat /new/rate"), 0, "2\n");
  }

  @Test
  void aLayerMayHaveAGlobalHeader() throws IOException {
    onHost(
        """
        echo a >a; tar cf 1.tar --format=pax --pax-option=comment=commit a
        umoci raw add-layer --image oci:x 1.tar
        """);
    TestRunner.assertEnded(run("cat /a"), 0, "a\n");
  }

  @Test
  void aLayerMayBeginWithASkippableFrame() throws IOException {
    onHost(
        "skopeo copy -q --dest-compress-format zstd oci:oci:x oci:zstd:x; rm -r oci; mv zstd oci\n"
            + EDIT_LAYOUT
            + """
            old=$(ls -S blobs/sha256 | head -1); skopeo inspect --raw oci:.:x >manifest
            (printf 'P*M\\030\\0\\0\\0\\0'; cat blobs/sha256/$old) >new; store layer
            sed 's/'$old'","size":[0-9]*/'$sum'","size":'$size/ manifest >new; store manifest
            index "$blob" >index.json
            """);
    TestRunner.assertEnded(run("echo ran"), 0, "ran\n");
  }

  @Test
  void theAccountHasItsNameIfTheImagesListLacksItsLastLineEnd() throws IOException {
    onHost(
        """
        mkdir etc; printf 'old:x:7:7::/:/bin/sh' >etc/passwd; printf old:x:7: >etc/group
        tar cf 1.tar etc; umoci raw add-layer --image oci:x 1.tar
        """);
    assertThat(run("id -un && id -gn").code()).isZero();
  }

  @Test
  void aMountPointMayBeALinkToNothing() throws IOException {
    onHost(
        """
        mkdir var etc; ln -s volatile/tmp var/tmp; ln -s /run/net/hosts etc/hosts; ln -s ../../mnt/a data
        tar cf 1.tar var etc data; umoci raw add-layer --image oci:x 1.tar
        """);

    TestRunner.assertEnded(
        run("echo a >/var/tmp/a; cat /tmp/a /data/in/file", folder + "/open:/data/in"),
        0,
        "a\nshown\n");
  }

  @Test
  void aLayerThatIsKeptElsewhereIsRefusedForThat() throws IOException {
    onHost(
        EDIT_LAYOUT
            + """
            old=$(ls -S blobs/sha256 | head -1); skopeo inspect --raw oci:.:x >manifest; rm blobs/sha256/$old
            sed 's|'$old'"|&,"urls":["http://127.0.0.1:25999/"]|' manifest >new; store manifest
            index "$blob" >index.json
            """);

    assertRefused(run("true"), "is kept at a URL");
  }

  @Test
  void anImagesVarMayLeadToItsTmp() throws IOException {
    onHost(
        "mkdir tmp; ln -s tmp var; tar cf 1.tar tmp var; umoci raw add-layer --image oci:x 1.tar");

    TestRunner.assertEnded(run("echo a >/var/tmp/a; cat /var/tmp/a"), 0, "a\n");
  }

  @Test
  void aLayoutsUrlIsNotFetched() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      onHost(
          EDIT_LAYOUT
              + """
              echo {} >new; store config; rm blobs/sha256/$sum
              blob=${blob%%?}',"URLs":["http://127.0.0.1:%d/"]}'
              echo '{"schemaVersion":2,"layers":[],"config":'"$blob}" >new; store manifest
              index "$blob" >index.json
              """
                  .formatted(server.getLocalPort()));
      assertRefused(run("true"), "its layout lacks blobs/sha256/");
      server.setSoTimeout(1);
      assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPeerFindsItsPlatformInALayoutsIndexes(int nested) throws IOException {
    onHost(
        EDIT_LAYOUT
            + """
            own=$(sed 's/.*\\[{/{/; s/,"annotations.*//' index.json)
            arch=$(skopeo inspect --format '{{.Architecture}}' oci:.:x); echo {} >new; store manifest
            on() { echo ',"platform":{"os":"linux","architecture":"'$1'","variant":"'$2'"}}'; }
            blob="${blob%%?}$(on s390x),${blob%%?}$(on $arch v9),$own$(on $arch v1)"
            for n in $(seq %d); do index "$blob" >new; store index; done; index "$blob" >index.json
            """
                .formatted(nested));
    TestRunner.assertEnded(run("echo ran"), 0, "ran\n");
  }

  @Test
  void aFurtherCommandHasTheImageAndTheTasksFiles() {
    TestRunner.Started task =
        peer.start(request("ls / >/tmp/list; : >begun; until [ -e stop ]; do sleep 0.02; done"));
    String compare = "until [ -e begun ]; do sleep 0.02; done; ls /; echo; cat /tmp/list";
    String[] lists = Visitor.sh(peer, task, compare).end.join().out().split("\n\n", -1);
    assertThat(lists[0] + "\n").isEqualTo(lists[1]).doesNotContain("home");
    var _ = Visitor.sh(peer, task, ": >stop");
    assertThat(task.exit().join().code()).isZero();
  }

  private static void assertRefused(Runner.Exit exit, String cause) {
    assertThat(exit.peerFault()).isNull();
    assertThat(exit.reason()).contains(cause);
    assertThat(exit.code()).isEqualTo(126);
  }

  private Runner.Exit run(String script, String... mounts) {
    return peer.run(request(script, mounts));
  }

  private static TaskRequest request(String script, String... mounts) {
    return TestRunner.shell("a", script).toBuilder().image(IMAGE).mounts(List.of(mounts)).build();
  }

  private void onHost(String script) throws IOException {
    assertThat(TestRunner.onHost("exec 2>&1; set -e; cd \"$1\"\n" + script + "\necho done", folder))
        .endsWith("done");
  }

  private final class OneLayout implements FileSupply, FileSupply.Fetch {
    private Path link;

    @Override
    public boolean reachable() {
      return true;
    }

    @Override
    public Fetch fetch(Runner.Launch launch, FileSpec wanted, UnixAccount owner, Path into) {
      fetches.incrementAndGet();
      try {
        link = Files.createSymbolicLink(into, folder.resolve("oci"));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return this;
    }

    @Override
    public Future<Long> bytes() {
      return CompletableFuture.completedFuture(1L);
    }

    @Override
    public Future<Stored> collect(Runner.Launch launch, Path from, Path seenAs, Runnable onWait) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
      assertThat(link.toFile().delete()).isTrue();
    }
  }
}
