package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.codec.Codec;
import dev.allot.task.Shape;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Pins the rows that exist only while a pool is busy, and that no format's sample holds. */
class JobRowFormatTest {
  private static final List<Object> JOB = List.of(1, 2, "j", 3);
  private static final String REF = "JobRef[lane=1, serial=2, job=j, id=3]";
  private static final List<Object> FOLLOW = List.of(List.of(1, 2, "j", 3, "SUCCESS", 4), 5, 6);

  static Stream<Arguments> letters() {
    List<Object> other = List.of(4, 5, "j", 0);
    return Stream.of(
        Arguments.of(
            "Report",
            List.of(JOB, List.of(9, 5, 4, 3, true, false), List.of(List.of("k", 7))),
            List.of(
                REF,
                "tasks=9, succeeded=5, unsuccessful=4, mayHaveExpired=3, expired=true",
                "key=k, digest=7")),
        Arguments.of("FindTasks", List.of(JOB, 4, List.of()), List.of(REF, "tasksKnown=4")),
        Arguments.of("Forget", List.of(JOB), List.of(REF)),
        Arguments.of("MayExpire", List.of(JOB, other), List.of("job=" + REF)),
        Arguments.of("SiblingExpired", List.of(JOB, other), List.of("job=" + REF)),
        Arguments.of(
            "Follow", FOLLOW, List.of("id=3, kind=SUCCESS, siblings=4", "queue=5, tasks=6")),
        Arguments.of("Unfollow", List.of(JOB, 4, 5), List.of(REF, "queue=4, tasks=5")),
        Arguments.of("Notify", List.of(JOB, 4, 5), List.of(REF, "fromShard=4, fromQueue=5")),
        Arguments.of(
            "Verdict",
            List.of(List.of("Follow", FOLLOW), "why"),
            List.of("queue=5", "failure=why")));
  }

  @ParameterizedTest
  @MethodSource("letters")
  void aLetterKeepsItsMeaning(String tag, List<Object> values, List<String> named)
      throws Exception {
    assertThat(read("job.JobMail$Bundle", List.of(List.of(List.of(tag, values))))).contains(named);
  }

  @Test
  void soDoTheRowsOfParkedQueues() throws Exception {
    assertThat(read("queue.Parking$Entry", List.of(1, 2))).contains("priority=1, queue=2");
    assertThat(
            read(
                "queue.ParkedCounts$Row",
                List.of(1, 2, 3, List.of(List.of(Shape.PLAIN, 4, 5, 6, 7)))))
        .contains("tasks=1, bytes=2, awaitingJobs=3")
        .contains("number=4, queues=5, readyQueues=6, startableTasks=7");
  }

  private static String read(String type, List<Object> row) throws ClassNotFoundException {
    return Codec.PLAIN
        .decode(Codec.PLAIN.encode(row), Class.forName("dev.allot.shard." + type))
        .toString();
  }
}
