/**
 * What a request has stored of one job.
 *
 * @param tallies of the shards that answered
 * @param conflicts tasks whose keys belong to different ones
 * @param keepsGap whether the job lacks the other tasks, or is to be as if they were never sent
 * @param awaited as in its {@link Opening}
 */
public record Settlement(
    JobRef job,
    Map<Integer, JobTally> tallies,
    List<DeclaredTask> accepted,
    List<DeclaredTask> duplicates,
    List<DeclaredTask> conflicts,
    boolean keepsGap,
    List<JobRef> awaited) {}
