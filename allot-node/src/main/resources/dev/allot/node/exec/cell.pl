# The first process of a cell on a host without namespaces. It speaks the protocol of cell.sh, and
# is in Perl because a shell cannot make these system calls. Each task gets a Landlock domain of
# its own, out of which it cannot signal or trace. This process stays outside, inherits the task's
# orphans, and kills them when the task ends or the peer's pipe closes.
#
# Arguments: FOLDER FENCE GROUP DROP...
#   FENCE  a file of NUL-separated pairs: "hidden" or "read-only", and a path
use strict;
use warnings;
use Fcntl qw(O_NOFOLLOW);
use POSIX ();

use constant {
    PIDFD_OPEN => 434, CREATE_RULESET => 444, ADD_RULE => 445, RESTRICT_SELF => 446,
    SET_PDEATHSIG => 1, SET_SECCOMP => 22, SET_CHILD_SUBREAPER => 36, SET_NO_NEW_PRIVS => 38,
    O_PATH => 0x200000, PATH_BENEATH => 1, SECCOMP_FILTER => 2, KILLED => 137,
    # Landlock's rights: reading a file; also writing and truncating it; also making, removing and
    # moving what is in a folder. Listing a folder is left free, so that `ls /` works.
    READ => 0x4, USE_FILE => 0x4006, USE_FOLDER => 0x7ff6,
    SIGNALS_AND_ABSTRACT_SOCKETS => 0x3,
};
my %machines = (
    x86_64  => { prctl => 157, prlimit => 302, audit => 0xc000003e },
    aarch64 => { prctl => 167, prlimit => 261, audit => 0xc00000b7 },
);
my $machine = $machines{ (POSIX::uname())[4] } or die "Landlock cells need x86_64 or aarch64\n";
my ($folder, $fence, $group, @drop) = @ARGV;
my (%hidden, %read_only, %above_fence, $serving);

sub checked {
    my ($what, $result) = @_;
    die "$what: $!\n" if $result < 0;
    return $result;
}

sub prctl {
    my ($option, $value, $pointer) = @_;
    return checked('prctl', syscall($machine->{prctl}, $option, $value, $pointer // 0, 0, 0));
}

sub slurp {
    open(my $file, '<', $_[0]) or die "$_[0]: $!\n";
    local $/;
    return <$file> // '';
}

sub put {
    open(my $file, '>', $_[0]) or return 0;
    print {$file} $_[1];
    return close $file;
}

# The root is the empty path.
sub ancestors {
    my ($path) = @_;
    my @found;
    push @found, $path while $path =~ s{/[^/]*\z}{};
    return @found;
}

sub within {
    my ($paths, $path) = @_;
    return grep { $paths->{$_} } $path, ancestors($path);
}

sub allow {
    my ($ruleset, $path, $rights) = @_;
    my $fd = POSIX::open($path, O_PATH | O_NOFOLLOW) // return;
    # A file takes no folder's rights. What cannot be added stays closed.
    for my $wanted ($rights, $rights & USE_FILE) {
        my $rule = pack('Ql', $wanted, $fd);
        last if syscall(ADD_RULE, $ruleset, PATH_BENEATH, $rule, 0) == 0;
    }
    POSIX::close($fd);
}

# Landlock can only allow, so this allows whatever lies beside the way to a fenced path.
sub enter_domain {
    my $handled = pack('QQQ', USE_FOLDER, 0, SIGNALS_AND_ABSTRACT_SOCKETS);
    my $ruleset = checked('Landlock', syscall(CREATE_RULESET, $handled, length $handled, 0));
    for my $parent (grep { !within(\%hidden, $_) } keys %above_fence) {
        opendir(my $entries, "$parent/") or next;
        for my $path (map { "$parent/$_" } grep { !/\A\.\.?\z/ } readdir $entries) {
            next if $hidden{$path} || $above_fence{$path};
            allow($ruleset, $path, within(\%read_only, $path) ? READ : USE_FOLDER);
        }
    }
    allow($ruleset, $folder, USE_FOLDER);
    checked('Landlock', syscall(RESTRICT_SELF, $ruleset, 0));
}

# A lowered CPU limit kills a process as a signal would, and Landlock does not see it.
sub forbid_limiting_others {
    my ($load, $if_equal, $if_at_least, $return) = (0x20, 0x15, 0x35, 0x06);
    my @program = (
        [ $load,        0, 0, 4 ],                      # the calling convention
        [ $if_equal,    0, 5, $machine->{audit} ],
        [ $load,        0, 0, 0 ],                      # the call's number
        [ $if_at_least, 3, 0, 0x40000000 ],             # x32 has numbers of its own
        [ $if_equal,    0, 3, $machine->{prlimit} ],
        [ $load,        0, 0, 16 ],                     # its pid, which is 0 for the caller
        [ $if_equal,    1, 0, 0 ],
        [ $return,      0, 0, 0x50000 | POSIX::EPERM() ],
        [ $return,      0, 0, 0x7fff0000 ],             # allow
    );
    my $code = join '', map { pack 'SCCL', @$_ } @program;
    prctl(SET_SECCOMP, SECCOMP_FILTER, pack('Sx6P', scalar @program, $code));
}

sub start {
    my $pid = fork // die "fork: $!\n";
    return $pid if $pid;
    POSIX::setsid();
    $group eq '' or put($group, 0) or die "$group: $!\n";
    # When the machine runs out of memory, tasks die before the peer.
    put('/proc/self/oom_score_adj', 500);
    # Opened afresh, so that flags such as O_NONBLOCK do not reach the next task.
    open(my $output, '>', '/proc/self/fd/1') or die "output: $!\n";
    open(STDIN, '<', '/dev/null') or die "input: $!\n";
    prctl(SET_NO_NEW_PRIVS, 1);
    enter_domain();
    forbid_limiting_others();
    POSIX::dup2(fileno $output, $_) for 1, $serving ? 2 : ();
    exec @drop, @_ or die "$drop[0]: $!\n";
}

# Returns the task's exit code, or nothing if the peer's pipe closed first.
sub await_end {
    my ($pid) = @_;
    my $exit = checked('pidfd_open', syscall(PIDFD_OPEN, $pid + 0, 0));
    my $code;
    until (defined $code) {
        my $ready = '';
        vec($ready, $_, 1) = 1 for fileno STDIN, $exit;
        # Wakes each second to reap orphans.
        last if select($ready, undef, undef, 1) > 0 && vec($ready, fileno STDIN, 1);
        while ((my $ended = waitpid(-1, POSIX::WNOHANG())) > 0) {
            $code = $? & 127 ? 128 + ($? & 127) : $? >> 8 if $ended == $pid;
        }
    }
    POSIX::close($exit);
    return $code;
}

sub children { return split ' ', slurp("/proc/$$/task/$$/children") }

# Each death hands this process the next generation. A child's pid is not reused before it is reaped.
sub kill_children {
    while (my @children = children()) {
        kill 'KILL', @children;
        waitpid($_, 0) for @children;
    }
}

my @pairs = split /\0/, slurp($fence);
while (my ($kind, $path) = splice @pairs, 0, 2) {
    ($kind eq 'hidden' ? \%hidden : \%read_only)->{$path} = 1;
    $above_fence{$_} = 1 for ancestors($path);
}
umask 022;
$| = 1;
prctl(SET_CHILD_SUBREAPER, 1);
# A frozen cell must wake to clean up after a killed peer.
prctl(SET_PDEATHSIG, POSIX::SIGCONT());
# Lets a task under another account open /dev/stdout. A failure to confine is the peer's fault.
chmod 0602, '/proc/self/fd/1';
exit 1 if await_end(start('/bin/sh', '-c', ':')) // KILLED;
kill_children();
open(STDERR, '>&', \*STDOUT) or die "output: $!\n";
$serving = 1;
print "$$\n";

while (my $line = <STDIN>) {
    my ($mark, @lower) = split ' ', $line;
    my $code = await_end(start(@lower, '/bin/sh', "$folder/task.sh"));
    kill_children();
    printf '%s%03d%s', $mark, $code // KILLED, defined $code ? '+' : '-';
}
