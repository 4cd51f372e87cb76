package dev.allot.exec.run;

import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndingsTrialTest extends RunnerCase {
  @Test
  void leftovers() {
    for (String script :
        List.of(
            "(sleep 0.1; exit 3) &",
            "(exit 3) & sleep 0.1",
            "false & true",
            "seq 100000 > >(gzip >/dev/full)",
            "exec > >(tee /dev/null); echo done",
            "exec 2> >(grep -v DEBUG >&2); echo done",
            "true 2> >(grep -v DEBUG >&2)",
            "exec > >(while read -r l; do [[ $l == E* ]] && echo $l; done); echo done",
            "perl -e '$SIG{TERM} = sub { exit 1 }; sleep 9' & sleep 0.1; kill $!",
            "timeout 0.15 sleep 9 & sleep 0.1",
            "sleep 9 & trap 'kill $!' EXIT; sleep 0.05")) {
      long failed =
          IntStream.range(0, 20)
              .filter(
                  _ ->
                      peer.run(
                                  TestRunner.request(
                                      List.of("bash", "-c", script), java.util.Map.of(), "/", ""))
                              .code()
                          != 0)
              .count();
      System.out.println("TRIAL " + failed + " of 20 fail: " + script);
    }
  }

  @Test
  void waits() {
    for (String wary : List.of("false", "false", "true")) {
      System.setProperty("allot.wary", wary);
      long began = System.nanoTime();
      IntStream.range(0, 10).forEach(_ -> peer.sh("sleep 0.05"));
      System.out.println(
          "TRIAL wary " + wary + ": " + (System.nanoTime() - began) / 10_000_000 + " ms");
    }
    System.clearProperty("allot.wary");
  }
}
