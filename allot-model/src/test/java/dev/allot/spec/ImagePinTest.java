package dev.allot.spec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ImagePinTest {
  private static final String NAME = "registry.example.org/tool:1";
  private static final ImagePin OLD = new ImagePin(NAME, "sha256:" + "1".repeat(64));
  private static final ImagePin NEW = new ImagePin(NAME, "sha256:" + "2".repeat(64));

  @Test
  void aSetsTimesAreNoPartOfATaskAndItsRequestIsShownAsSent() {
    var task = OLD.addTo(TaskRequest.command("a", "k", List.of("true"))).toBuilder();
    String timed = "1".repeat(64);
    String content = "2".repeat(64);

    TaskSpec stored = TaskSpec.of(task.send(List.of(FileSpec.nameOf(timed, content))).build());

    assertThat(stored.toRequest().send()).containsExactly(timed);
    assertThat(TaskDigest.of(stored))
        .isEqualTo(TaskDigest.of(TaskSpec.of(task.send(List.of(content)).build())));
  }

  @Test
  void aResendIsTheSameTaskWhereverItsTagPoints() {
    TaskRequest noted = in(NAME).toBuilder().tags(Map.of("own", "note")).build();
    for (TaskRequest sent : List.of(in(NAME), noted)) {
      assertThat(digest(OLD.addTo(sent)))
          .isEqualTo(digest(sent))
          .isEqualTo(digest(NEW.addTo(sent)));
    }
    assertThat(digest(OLD.addTo(noted))).isNotEqualTo(digest(OLD.addTo(in(NAME))));
  }

  @Test
  void aDigestThatTheSenderGaveIsPartOfTheTask() {
    TaskRequest exact = in(NAME + "@" + NEW.digest());
    assertThat(digest(exact)).isNotEqualTo(digest(in(NAME + "@" + OLD.digest())));
    TaskRequest edited = OLD.addTo(in(NAME)).toBuilder().image(exact.image()).build();
    assertThat(digest(edited)).isNotEqualTo(digest(in(NAME)));
  }

  @Test
  void onlyADigestIsReadFromTags() {
    assertThat(ImagePin.in(OLD.addTo(in(NAME)).tags())).isEqualTo(OLD);
    assertThat(ImagePin.in(new ImagePin(NAME, "other/name").addTo(in(NAME)).tags())).isNull();
  }

  private static TaskRequest in(String image) {
    return TaskRequest.builder("a").command(List.of("true")).image(image).build();
  }

  private static long digest(TaskRequest task) {
    return TaskDigest.of(TaskSpec.of(task));
  }
}
