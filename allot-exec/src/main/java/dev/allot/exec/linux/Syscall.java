package dev.allot.exec.linux;

/** System calls, with their numbers on x86-64 and on ARM64. */
public enum Syscall {
  CAPSET(126, 91),
  CHDIR(80, 49),
  CLOCK_GETTIME(228, 113),
  CLONE(56, 220),
  CLONE3(435, 435),
  CLOSE(3, 57),
  DUP3(292, 24),
  EVENTFD2(290, 19),
  EXECVE(59, 221),
  EXIT_GROUP(231, 94),
  FACCESSAT(269, 48),
  FCHMOD(91, 52),
  FCNTL(72, 25),
  FLOCK(73, 32),
  GETGID(104, 176),
  GETPID(39, 172),
  KEYCTL(250, 219),
  KILL(62, 129),
  LANDLOCK_ADD_RULE(445, 445),
  LANDLOCK_CREATE_RULESET(444, 444),
  LANDLOCK_RESTRICT_SELF(446, 446),
  MEMFD_CREATE(319, 279),
  MKDIRAT(258, 34),
  MOUNT(165, 40),
  OPENAT(257, 56),
  PIPE2(293, 59),
  PPOLL(271, 73),
  PRCTL(157, 167),
  PREAD64(17, 67),
  PRLIMIT64(302, 261),
  PWRITE64(18, 68),
  READ(0, 63),
  RECVFROM(45, 207),
  RECVMSG(47, 212),
  RT_SIGACTION(13, 134),
  RT_SIGPROCMASK(14, 135),
  SCHED_SETATTR(314, 274),
  SENDMSG(46, 211),
  SETGROUPS(116, 159),
  SETNS(308, 268),
  SETPRIORITY(141, 140),
  SETRESGID(119, 149),
  SETRESUID(117, 147),
  SETSID(112, 157),
  SOCKETPAIR(53, 199),
  STATFS(137, 43),
  STATX(332, 291),
  UMASK(95, 166),
  UNSHARE(272, 97),
  WAIT4(61, 260),
  WAITID(247, 95),
  WRITE(1, 64);

  private final int number;

  Syscall(int x86, int arm) {
    number = Architecture.HOST == Architecture.X86_64 ? x86 : arm;
  }

  public int number() {
    return number;
  }
}
