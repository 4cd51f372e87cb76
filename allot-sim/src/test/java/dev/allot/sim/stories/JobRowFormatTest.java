package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.codec.Codec;
import dev.allot.shard.store.RowKeys;
import dev.allot.task.Shape;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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
        Arguments.of("Follow", List.of(FOLLOW.getFirst(), 5, 6, JOB), List.of("follower=" + REF)),
        Arguments.of(
            "Verdict", List.of(List.of("Follow", FOLLOW), "why", true), List.of("unmet=true")),
        Arguments.of("Census", List.of(JOB, 4), List.of(REF, "endings=4")),
        Arguments.of(
            "CensusReturn",
            List.of(List.of("Census", List.of(JOB, 4)), List.of(9, 5, 4, 3, true, false, 2)),
            List.of("endings=4", "tasks=9", "skipped=2")),
        Arguments.of(
            "Control",
            List.of(JOB, List.of(4, true, 2, 7)),
            List.of(REF, "version=4, held=true, releasedIn=2, priority=7")),
        Arguments.of("Unpark", List.of(JOB, 4), List.of(REF, "fromQueue=4")),
        Arguments.of(
            "AskItems",
            List.of(List.of(JOB), 4, 5, Map.of(6, "7")),
            List.of(REF, "shard=4, queue=5, items={6=7}")),
        Arguments.of(
            "ItemsEnded",
            List.of(4, "MISSING", List.of(5)),
            List.of("queue=4, ending=MISSING, indexes=[5]")),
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
    assertThat(read("state.Parking$Entry", List.of(1, 2))).contains("priority=1, queue=2");
    assertThat(
            read(
                "queue.ParkedCounts$Row",
                List.of(1, 2, 3, List.of(List.of(Shape.PLAIN, 4, 5, 6, 7)))))
        .contains("tasks=1, bytes=2, awaitingJobs=3")
        .contains("number=4, queues=5, readyQueues=6, startableTasks=7");
  }

  @Test
  void andThoseOfPipelines() throws Exception {
    assertThat(read("job.BeginTimes$Entry", List.of(1, 2))).contains("atMs=1, queue=2");
    assertThat(read("job.ItemWatches$Watchers", List.of(List.of(List.of(4, 5, 6, List.of(JOB))))))
        .contains("shard=4, queue=5, index=6, reruns=[" + REF);
    assertThat(read("model.ItemFront$Row", List.of(List.of(1), List.of(2), true)))
        .contains("awaiting=[1], ready=[2], asked=true");
    assertThat(read("record.Successors$Successor", List.of(JOB, "EACH", true)))
        .contains(REF, "kind=EACH, cancelled=true");
  }

  @Test
  void andThoseOfSingletonsLines() throws Exception {
    assertThat(read("record.SingletonLines$Head", List.of(1, 2))).contains("place=1, era=2");
    assertThat(read("record.SingletonLines$Place", List.of(1, 2))).contains("number=1, queues=2");
    assertThat(read("record.SingletonLines$Waiter", List.of(7, 8, List.of("Follow", FOLLOW))))
        .contains("place=7, shard=8", "queue=5, tasks=6");
  }

  @Test
  void aLanesLettersLieUnderTheirReceiverLaneTermAndNumber() {
    byte[] key = RowKeys.laneMail(1, 2, 3, 4);

    assertThat(HexFormat.of().formatHex(key))
        .isEqualTo("59" + "00000001" + "00000002" + "0000000000000003" + "0000000000000004");
    assertThat(RowKeys.firstIntOf(key)).isEqualTo(1);
    assertThat(RowKeys.laneOfMail(key)).isEqualTo(2);
  }

  private static String read(String type, List<Object> row) throws ClassNotFoundException {
    return Codec.PLAIN
        .decode(Codec.PLAIN.encode(row), Class.forName("dev.allot.shard." + type))
        .toString();
  }
}
