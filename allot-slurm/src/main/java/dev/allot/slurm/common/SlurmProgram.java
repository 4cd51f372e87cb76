package dev.allot.slurm.common;

import java.io.IOException;

/** One run of one command. */
public interface SlurmProgram {
  SlurmSyntax syntax();

  /** Returns the exit code. */
  int run(SlurmOptions options) throws IOException;
}
