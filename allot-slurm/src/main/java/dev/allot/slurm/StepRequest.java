package dev.allot.slurm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.submit.StepPlan;
import dev.allot.slurm.submit.StepPlanner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What the job's peer makes of a call of srun. Each character of a text here is one byte. */
public final class StepRequest {
  /** Without a plan, srun only prints this, and exits with the code. */
  public record Answer(@Nullable StepPlan plan, String out, String err, int code) {}

  private StepRequest() {}

  /**
   * Reads srun's words, with its caller's variables.
   *
   * @param ofJob the variables that the job began with, which its script cannot change
   * @param numbers gives the next step's
   */
  public static Answer answer(
      List<String> words,
      Map<String, String> variables,
      Map<String, String> ofJob,
      IntSupplier numbers)
      throws IOException {
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    var caller =
        new SlurmCaller(
            variables.containsKey(StepPlanner.NO_OPTIONS_VARIABLE) ? Map.of() : variables,
            Path.of("/"),
            InputStream.nullInputStream(),
            false,
            false,
            new PrintStream(out, true, ISO_8859_1),
            new PrintStream(err, true, ISO_8859_1),
            () -> {
              throw new IllegalStateException("a step calls no pool");
            });
    var planner = new StepPlanner(caller, variables, ofJob, numbers);
    int code = SlurmTool.SRUN.run(planner, words, caller);
    return new Answer(planner.plan(), out.toString(ISO_8859_1), err.toString(ISO_8859_1), code);
  }
}
