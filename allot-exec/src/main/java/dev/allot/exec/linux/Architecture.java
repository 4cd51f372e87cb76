package dev.allot.exec.linux;

import java.io.IOException;

/** The kinds of processor whose system calls are known here. Both are little-endian. */
public enum Architecture {
  X86_64(62, 0x20000, 0x4000),
  ARM64(183, 0x8000, 0x10000);

  private static final int AUDIT_64_BIT_LITTLE_ENDIAN = 0xC0000000;
  private static final String NAME = System.getProperty("os.arch");

  /** Meaningless unless {@link #requireSupported} passes. */
  public static final Architecture HOST = NAME.equals("aarch64") ? ARM64 : X86_64;

  final short elfMachine;
  private final int noFollow;
  private final int direct;

  Architecture(int elfMachine, int noFollow, int direct) {
    this.elfMachine = (short) elfMachine;
    this.noFollow = noFollow;
    this.direct = direct;
  }

  public static void requireSupported() throws IOException {
    String system = System.getProperty("os.name");
    if (!system.equals("Linux") || !(NAME.equals("amd64") || NAME.equals("aarch64"))) {
      throw new IOException("it is %s on %s, not Linux on x86-64 or ARM64".formatted(system, NAME));
    }
  }

  /** The flag {@code O_NOFOLLOW}. */
  public int noFollow() {
    return noFollow;
  }

  /** The flag {@code O_DIRECT}. */
  public int direct() {
    return direct;
  }

  /** How seccomp names the calling convention. */
  public int auditId() {
    return AUDIT_64_BIT_LITTLE_ENDIAN | elfMachine;
  }
}
