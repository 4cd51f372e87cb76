package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.List;

/**
 * Puts members at this stage. A late copy costs a moment's waiting, and nothing else.
 *
 * @param wallMs when it was asked for
 */
public record ProbationChange(List<PeerId> members, Member.Probation stage, long wallMs)
    implements Amendment {}
