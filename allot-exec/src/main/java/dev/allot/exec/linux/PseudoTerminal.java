package dev.allot.exec.linux;

import static dev.allot.exec.linux.Libc.check;
import static dev.allot.exec.linux.Libc.syscall;

import java.io.IOException;
import java.nio.file.Path;

/** Makes and steers pseudo-terminals. */
public final class PseudoTerminal {
  private static final long TIOCSCTTY = 0x540e;
  private static final long TIOCSWINSZ = 0x5414;
  private static final long TIOCSPTLCK = 0x40045431;
  private static final long TIOCGPTPEER = 0x5441;
  private static final int USE = Linux.O_RDWR | Linux.O_NOCTTY;

  private PseudoTerminal() {}

  /** The near end is the master, and never blocks. */
  public static Descriptor.Pair open() throws IOException {
    Descriptor master = Descriptor.open(Path.of("/dev/ptmx"), USE | Linux.O_NONBLOCK);
    try {
      Libc.buffer().putInt(0);
      check("unlockpt", syscall(Syscall.IOCTL, master.number(), TIOCSPTLCK, Libc.bufferAddress()));
      long far = syscall(Syscall.IOCTL, master.number(), TIOCGPTPEER, USE | Linux.O_CLOEXEC);
      return new Descriptor.Pair(master, Descriptor.of("cannot open a terminal", far));
    } catch (IOException e) {
      master.close();
      throw e;
    }
  }

  /** As a login does, so that the account can open its terminal by name. */
  public static void giveTo(Descriptor terminal, UnixAccount account) throws IOException {
    terminal.setMode(0600);
    check("fchown", syscall(Syscall.FCHOWN, terminal.number(), account.uid(), -1));
  }

  /** The kernel then sends SIGWINCH to the processes in the foreground. */
  public static void resize(Descriptor master, int rows, int columns) {
    Libc.buffer().putShort((short) rows).putShort((short) columns).putInt(0);
    syscall(Syscall.IOCTL, master.number(), TIOCSWINSZ, Libc.bufferAddress());
  }

  /** Adds the call by which a session's leader makes its input its controlling terminal. */
  public static void takeControl(CallList list) {
    list.call(Syscall.IOCTL, 0, TIOCSCTTY, 0).require("cannot take a terminal");
  }
}
