package io.oneheap.node.engine.commit;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Output;
import java.util.Collection;

/**
 * What a run's batch says of the calls that it answers.
 *
 * @param stripe the one that has the calls
 * @param answers a list of {@link Answers}
 * @param writeLocks those of the callers that it writes for, which may excuse a lost update
 * @param nodes the callers' incarnations on that stripe
 * @param locks all the locks of the callers that it writes for, whose stripes must take part
 */
public record Callers(
    int stripe,
    Output answers,
    Collection<Long> writeLocks,
    Collection<Long> nodes,
    Collection<Origin.Holding> locks) {}
