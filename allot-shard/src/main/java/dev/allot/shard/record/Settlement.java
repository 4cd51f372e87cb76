package dev.allot.shard.record;

import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a request has stored of one job.
 *
 * @param tallies of the shards that answered
 * @param conflicts tasks whose keys belong to different ones
 * @param keepsGap whether the job lacks the other tasks, or is to be as if they were never sent
 * @param awaited as in its {@link Opening}
 * @param unusedParts those that it opened, though it turned out to be invalid
 * @param unusedSiblings those that it named, if it is to be as if it had not
 * @param part one that it names and leaves open
 * @param unsure whether a shard gave no answer, and may have stored tasks
 * @param unjoinedSiblings those that it named, if it could not open them all and so sent no task
 */
public record Settlement(
    JobRef job,
    Map<Integer, JobTally> tallies,
    List<DeclaredTask> accepted,
    List<DeclaredTask> duplicates,
    List<DeclaredTask> conflicts,
    boolean keepsGap,
    List<JobRef> awaited,
    List<String> unusedParts,
    List<JobRef> unusedSiblings,
    @Nullable String part,
    boolean unsure,
    List<JobRef> unjoinedSiblings) {}
