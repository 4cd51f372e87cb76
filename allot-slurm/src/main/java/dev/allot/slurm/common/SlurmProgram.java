package dev.allot.slurm.common;

import java.io.IOException;

/** One run of one command. */
public interface SlurmProgram {
  SlurmSyntax syntax();

  /** Tells the caller of something that is ignored. */
  default void warn(String line, SlurmCaller caller) {
    // A tool that reads both streams as one would take it for a row.
    if (!caller.readsBothAsOne()) {
      caller.say(line);
    }
  }

  /** Returns the exit code. The options include those of variables, and have been screened. */
  int run(SlurmOptions options) throws IOException;
}
